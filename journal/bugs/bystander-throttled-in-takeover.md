# A query that a surge misses is throttled when it changes hands

Mostly fixed: see [the end](#open-again). **Found by** CI: `faults run short` failed once, after passing twice on the same code. Run ten times side by side on a busy machine, it failed six times,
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

## Open again

`faults run short` failed in CI at acc156a1, on a quiet machine, with 39 of 43 such results exact where it requires 95%. It had passed on the same product code half an hour before.

The busiest stream node was cut off for windows 9 to 11 of a surge. Three queries of telnet payloads, which one attack gave the same victim, were `throttled` four times in those windows. They came 2.4 to 3.5 s after the close. Their bounds were open above, as they should be, and none was late.
Three queries on one victim miss together, so one bad takeover is enough to fail the test.

It is not traced, and the test is unchanged. We suspected a new rule, by which a run that cannot finish and still expects a first answer goes on to its deadline. That was a wrong guess, as the failure is older.
Each build ran the test 16 times, two at once on borrowed shared hosts of eight cores.

| build | failed as `starved` | failed as `needlessly_degraded` |
|---|---|---|
| f17ce530 | 2 | 0 |
| acc156a1 | 1 | 2 |
| the same without that rule | 1 | 1 |

The second kind was not looked into. It may be new, or come from those hosts.
