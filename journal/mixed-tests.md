# Mixing the newer features with faults

Most bugs that the independent model testers found in 1f5320cc lay where tables, `every`, `earlier`, drains or the archive met a change or a fault.
Our fault test had none of those features. The simulator's campaign never drained a switch or deleted a result, and several of its checks could hardly fail.

We added the fault test's form `mixed`, and the simulator's seeds from 2,000,000. Putting the features into the existing forms and seeds would have changed what each regression seed draws, so a test now pins those draws.

## Where the truth comes from

The reference knows no drains. The simulator takes the drained switches' packets away before it evaluates, separately for each length of window.
The fault test takes only plain counts from the reference, and works out eight queries' answers in Python. That also keeps a mistake in the shared compiler or table loader from hiding.

## Seeing the checks fail

Each bug below was planted in the product, and run on twelve seeds of each range.

| planted bug | failed, from 1,000,000 | failed, from 2,000,000 |
|---|---|---|
| The history skips every tenth window. | 0 | 12 |
| A result's first suspect gets another key. | 0 | 5 |
| A result that names a switch also names the first one. | 0 | 4 |
| The planner refuses the operators' queries. | 0 | 8 |
| Each page of a watch takes 7 s. | 12 | 12 |

Before long windows kept a switch that is drained in their middle, 50 of 60 new seeds failed. On 1f5320cc, `mixed` fails as `wrong`, `wrong_alert`, `wrong_suspect` and `untrue_alert`.
A build with the first two bugs, whose alerts also called every value exact, fails it as `wrong_history`, `wrong_suspect` and `untrue_alert`.

## Wrong guesses

- The check on verdicts took 400,000 register bits a stage to be ample, and 2 of 580 seeds had a refusal. Long queries share no tables, so the new seeds that are not tight have five times as many.
- The first run of `mixed` with seed 2 reported 106 alerts that lacked their end. The product was right: the old checker took a switch in `missing_earlier` for one that was still missing, and so overlooked that it went missing again.

## Still not reached

The budget's check leaves out reports that take over 0.25 s, as the promise does, and reads of the store. In tight seeds, only the canary must be exact between faults.
Neither test mixes in changes of members, outputs, tokens, IPv6 keys or scheduled changes.

## Details as built in 0.8.0

`simulate` runs the real switch, stream and planner roles on virtual time. Each seed draws a cluster,
traffic with a 50× SYN surge, clients that change queries and watch, and 30 s of faults. It then heals
everything, demands recovery within five windows, and checks each promise against the
reference evaluator. Half the seeds have registers and a budget that the surge overruns. Even there,
no result may be `throttled` if the surge misses it and its query stays within its reservation.

```sh
cmake --build build --target simulate
build/simulate --seeds 10000      # prints how often each rare path ran, and any seed that fails
build/simulate --first 1000000    # from this seed on, queries use `every` and `earlier`
build/simulate --first 2000000    # the mixed seeds, which also have drains and the archive
build/simulate --first 3000000    # the same, with switches that seal up to 2.5 s late
build/simulate --first 4000000    # every other switch sees only a sample; without the mixed seeds' checks
build/simulate --replay 42        # that seed's faults, changes and results; SPDLOG_LEVEL=debug adds each run
```

| a third of the seeds have | and must show |
|---|---|
| Crashes, pauses, one-way partitions and clock steps of two stream nodes and a planner at a time; store elections | All five promises, and no `switch_missing` or `deadline`; with ample registers and budget, every result exact |
| Those, and the same for switches; loss, repeats, reordering and delays of up to 1.5 s | All five promises |
| Those, on any number of nodes; store outages; transactions that are repeated, or whose outcome is unknown; every process starved of CPU for up to 20 s; a restart of everything | All but timeliness, and that too once healed |

A system that degraded every result would pass those checks. So each seed with a tight budget runs three more times: calm, with the surge, and with
a stream node and a planner failing at its peak. The surge must cost no exact results to the queries that it does not touch, and the failure must cost none to light queries.
`tests/peak_test.py` does the same to real processes, and `src/sim/zones_test.cc` loses a whole zone in a surge.
In every seed, each notice and early alert must agree with the truth, and no alert may start twice or have two events in one window. `src/sim/early_alerts_test.cc` checks that with a slow switch and before the close, and plants a false one of each.
In `src/sim/dead_switch_test.cc` one switch stays down, and each row of the others must be a row or a suspect.

In the **mixed** seeds, a client also drains switches, the store keeps only four windows, and a planner may restart with an empty archive. They must pass these checks too:

- A result names only switches that had a fault of their own near its windows, unless a stream node's link was slow. Between such faults, a count of all packets is exact, and with ample room every result is.
- Each result reaches a client that reads from all planners within two windows. This check and the last leave out the harshest third of the seeds.
- With ample room every query is admitted whole, and with training no whole query is `coarse`.
- Suspects are the answer on the switches that reported. Certain alerts and `cleared` ends agree with the truth.
- Every planner's history is exactly what was committed.

A late seal excuses nothing from these checks.

`make test` runs 200 seeds, 30 mixed ones, and 18 with slow switches. It also plants five bugs, such as counts that a change of program doubles, and requires the checks to catch each.
