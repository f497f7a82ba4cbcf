# A query that a surge misses is throttled when it changes hands

Fixed twice, but for [one case](#what-is-left). **Found by** CI: `faults run short` failed once, after passing twice on the same code. Run ten times side by side on a busy machine, it failed six times,
each with under 95% of the results with rows exact in queries that the surge misses. One passing run of a test on the wall clock had proved little.

Every miss was a count of telnet commands. Its own attack makes it take 1,040 tuples, where a node's share is 2,000 a second and its reservation 33.

**Two causes,** from the nodes' traces:

1. Only a query's owner knew its price, and that it had been exact and had rows. A successor, or a new owner after a replan, ranked it at a 512th of its worth,
   behind every flooded query's naming. Once throttled, it stayed there. Each takeover that loomed also set aside a quarter of the share, for lack of a price,
   and a run with 220 tuples to go was ended, probably for that reason.
2. In the attack's first window, the result outgrows its usual needs. Seven flooded queries that share their reads then each seemed cheaper, by prices that were guesses.

**The fix.** The commit that moves a cursor also stores the result's price and standing in it. Successors already read cursors, so this costs no tuple.
And a light run that has only to fetch what the switches have counted is worth eight times as much.

| build | runs that failed | throttled bystanders' results |
|---|---|---|
| before | 6 of 10, and 3 of 5 | 32 |
| the cursor alone | 1 of 8 | 7 |
| and every light result with rows ranks as steady | 0 of 12 | 0 |
| the cursor, and the worth of a known price (kept) | 0 of 20 | 0 |

The third broke four tests of steady queries: a flooded run looks light until its second round. So did a worth of 16 that included runs that wait for a sample.
The last row's rule left out mirrors that lead; including them made 10 of 12 simulated cases exact, against 3.

**Tests.** `Simulation.ASuccessorKnowsWhatALightResultTakes` and `TinyBudget.ALightAttackThatBeginsWithAFloodIsCountedAtOnce`.

## The second time

`faults run short` failed in CI at acc156a1, on a quiet machine, with 39 of 43 such results exact where it requires 95%. It had passed on the same product code half an hour before.

The busiest stream node was cut off for windows 9 to 11 of a surge. Three queries of telnet payloads, which one attack gave the same victim, were `throttled` four times in those windows. They came 2.4 to 3.5 s after the close. Their bounds were open above, as they should be, and none was late.
Three queries on one victim miss together, so one bad takeover is enough to fail the test.

We first suspected a new rule, by which a run that cannot finish and still expects a first answer goes on to its deadline. That was a wrong guess, as the failure is older.
Each build ran the test 16 times, two at once on borrowed shared hosts of eight cores.

| build | failed as `starved` | failed as `needlessly_degraded` |
|---|---|---|
| f17ce530 | 2 | 0 |
| acc156a1 | 1 | 2 |
| the same without that rule | 1 | 1 |

### Starved

The test's scenario and a real run's requests were replayed in the simulator. Each of 8 seeds was continued 8 times, with another node cut off for 6.6 s from another moment.
Three or more results were throttled in 7 of the 64 runs, which is the test's own rate. The traces showed two causes.

1. **Flooded runs went first.** A round that waits for credit is served at its run's rank, which comes from the run's first step. So a step that named keys within a reservation of 280 tuples let a round of 1,300 go before a telnet count.
   And a run that shared its reads with six others compared a seventh of its need with its whole reservation, so it ranked as a reserved result. The count, which the scheduler had promised to finish, got nothing for two seconds.
2. **The node that came back took its peers' queries.** They had not answered its pings during the cut, so they still counted as silent. It ran their queries beside its own, offered no part to any of them, and committed a throttled result at 2.4 s, before the owner's exact one.

**The fix.** An assured result of about a second now goes before naming, and a run that shares its reads never ranks as reserved in time. Allowances are unchanged.
A node that has been cut off from both the switches and the store forgets which peers were silent.

| build | simulated runs | throttled bystanders' results | runs with three or more | exact results, and rows, in a run |
|---|---|---|---|---|
| before | 64 | 54 | 7 | 540, 2,542 |
| both fixes | the same 64 | 5 | 0 | 541, 2,579 |
| and a single look keeps its place (kept) | 64 others | 1 | 0 | |

The second row failed two tests of `CrowdedNodes`, in which a query that has turned light must get its look among steady ones. The fixes were not measured apart.

| build | runs of `short`, up to six side by side | throttled bystanders' results | failed |
|---|---|---|---|
| before | 12 | 4 | 1 as `starved`, and 1 [for another reason](restart-names-no-switch.md) |
| kept | 49 | 0 | 0 |

**Tests.** `Schedule.ASteadyResultOfOneSecondIs…` (two) and `StandbyTest.ANodeThatWasCutOffTakesNoQueryFromThePeersThatSeemedSilent`.

### Needlessly degraded

No run of `short` here failed in this way, and the logs of those that did were not kept. So we logged each run that ended with a switch at fault, even if its result lost the commit.
In two of about 50 cuts, the node that came back named healthy switches within 32 ms of beginning its runs. A successor had already committed those windows. After a return just before a close, none would have.

When a node hears a switch again after most were overdue, it waits anew for all of them. But a pull can wait for the new connection, and its answer then makes the link count as slow, and not as overdue.
So the node did not wait anew, and the switch whose connection came last still counted as silent. It now also waits anew if that link and most others have owed an answer for 2 s.

This is the likely cause, and not a proven one. A [first plan that comes late](first-plan-comes-late.md) gives the same kind of failure.

**Test.** `StandbyTest.ANodeWhoseFirstAnswersAfterACutAreSlowAwaitsTheLastSwitchToReturn`.

## What is left

If the cut comes while the owner is fetching, its successor begins 1.2 to 2.6 s after the close. A result that takes most of a second's share may then not fit before the deadline, above all if the successor has such results of its own.
Six of the simulated runs above still lost one result each, and the three that were traced lost it in this way. The test fails at two if fewer than 40 results have rows.
