# Newer costly joins took the results of running queries

**Found by** two independent model testers who read [the work queue](many-costly-queries.md).

| case | it showed as | cause |
|---|---|---|
| plain | Beside six newer joins, a plain distinct count was `throttled` in 4 to 8 of 13 windows, with the budget idle. | A join's step of a second or two got in between each of its steps, on the node's one thread for heavy work. |
| takeover | While its owner was dead, the oldest query, of 14,800 rows, got only `deadline`, and a newer join got rows. | A query that was taken over ranked behind all of the node's own costly ones. |

**The same mistake elsewhere.** A part that a peer had placed on the node ranked as taken over. The first steps of new queries went ahead of all costly ones, however old.
Plans were decoded on that one thread too, behind the joins.

**Fix** (`stream/work_queue.h`). Ordinary, costly and unknown steps each have a thread, apart from the one that decodes plans. Held steps go by the query's age alone.

## Steps can run at once

A step already ran beside the light steps on the node's own thread, and those are the same code. What is new is only that more than two run at once.

- A run has one step at a time, and answers that come meanwhile wait in its `Worker`. The step that writes a result owns its findings and a copy of its setup.
- Runs share the plan and the last window's hints. Both are `const`, and neither has a `mutable` member. `ViewMap`'s caches belong to one run.
- Shared reads are copied into a run on the node's thread. The one cache of `dataflow` outside a run, in `sampling.cc`, is `thread_local`. Each compression has its own context.
- What a step holds is released on the node's thread, and `Drain` joins every thread before the node goes.
- The simulator runs all steps on its own thread. An unpaced replay keeps to one thread for them, as its clock stands still for each.

ThreadSanitizer reported nothing in `stream_test`, `net_test`, or the stream nodes in both cases. Those had windows of 6 s and joins of 90,000 pairs, as it is slow.
Nor did it in an unpaced replay, whose results were the same as before the fix.

## On real processes

The testers' scripts were lost, so we wrote a new one. Four cores of a busy machine; windows in which the old query had all its rows, of 13.

| case | before | after |
|---|---|---|
| plain, windows of 1 s | 6 | 13 |
| plain, windows of 2 s, wider joins | 12 | 13 |
| plain, windows of 3 s, three runs | 13 each, but about 1 s later than alone | one run: 13, up to 0.3 s later |
| takeover, in the fifth window; two runs | 4, 4 | 13, 13 |
| an old join beside 23 newer ones on two nodes | rows in all, up to 2.6 s later than alone | two runs: rows in all, up to 1.1 s later |
| an old join beside six newer ones | rows in all, up to 0.8 s later | rows in all, up to 1.2 s later |

Our joins' steps took 0.5 to 1 s, less than the testers', so the first case needed shorter windows to show. The runs with windows of 2 s and with six newer joins beside an old one,
and the first of each pair, were of the attempt below.

**What failed.** We first held every heavy step of a run with no history, oldest first. A surge's new parts are such runs, so that changed the order of their rounds, and
`CrowdedNodes.GuessesAtItsParts...` failed. They are now held only while the node stalls, as before.

**A bug in this fix** was found by the tester `r-core`, an independent model (`wide_joins_starve`). Twelve newer joins of 9,900 rows and 40 columns left an older plain query no rows in 7 of 8 windows.
The thread that writes a result was chosen by its rows alone, so those writes filled the ordinary one. It is now chosen by cells (`WorkQueueTest.WideResultsOfNewerQueries...`).
That tester also judged the rewritten tests: stricter overall, but one no longer proved that its node was overloaded. It does again.

**Cost.** A stream node can keep four cores busy, not two. With six joins its peak memory was 0.8 to 1.0 GB, where it was 0.6 to 1.0. A successor that repeats the work of a slow
but live owner now does so ahead of its own newer queries; with 24 joins on two nodes, no fewer results had rows.

**The last wait.** A step cannot be interrupted, so an older costly query waited for one step of a newer one each time that it needed the thread. It now starts on a further thread,
up to four, and a new join is never tried on the node's own. `WorkQueueTest.NewerQueriesDoNotDelayALargeResult` showed the wait. Ordinary steps still run in the order in which they come.

**Tests.** `WorkQueue.OrdinaryStepsDoNotWaitForCostlyOnes`, and in `WorkQueueTest`: `LongStepsOfNewerQueries...`, two `FirstStepsOfNewer...` and `AnOlderQueryThatIsTakenOver...`.
Each of the last four failed when we imitated the old rule that it is about. Two model reviewers had judged `WorkQueueTest` too loose. It now has steps of 1.5 s and a failover, checks for one result
in each window, and wants the oldest query exact from the first window. It no longer demands that the newest join fails, but that no join has more exact results than an older one.
