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
