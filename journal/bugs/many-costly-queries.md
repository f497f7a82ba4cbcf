# Costly queries made results late

**Found by** the fixer of [the work limit](costly-join-stops-all.md), and by the tester `t-core`, an independent model, whose one join was late while a switch was down.

**How it showed.** 24 joins of 450,000 pairs were added to two stream nodes. In 12 windows, 91 results were late, by up to 11 s after the close. Two were of a plain query beside them.
A node took 1.1 GB. One such join alone took 1.5 s a window, and up to 4.4 s with a switch down, as the result is then evaluated and written twice.

**Cause.** A node has one thread for heavy steps, which took them as they came. No deadline applied to a step that waited for it or ran on it, and steps of runs that were gone still ran.
Each new costly query also ran its first long step on the node's own thread.

**Fix** (`stream/work_queue.h`).

- From 5.1 s, a run or result that has waited 0.2 s for a step is given up, and is one `deadline` entry for anything. One that is late in any case waits a window for each step.
- A dropped step does not run.
- Costly steps join the thread one at a time: the node's own queries first, oldest first. An ordinary heavy step waits for one of them at most.
- After three costly steps on the node's own thread in a window, runs that have no history there use the other thread.

| on real processes, 24 joins | late | results with rows of the oldest join, of 12 |
|---|---|---|
| before | 91 | 0 |
| a limit of 5.3 s, and oldest first | 0 | 6 |
| and the thread waits up to 0.2 s for a query's next round; others' queries last | 10, none committed after 5.6 s | 9, all from the fourth on |

The last row's late ones came to the client behind results of 100,000 rows, so the limit became 5.1 s.

The tester's one join, with a switch down and its owner killed three times, ran side by side on an overloaded machine. Before, one result of 17 was late and 5 had no rows.
After, none was late and 7 had no rows.

**Wrong guesses.** That a run should ignore all its waiting when it judges whether to go on: a single join that needs over a window then began every result and ended none. It now counts waits for its own earlier windows.
That the result could cheaply be made faster: the profile is flat.

**Cost.** A result that would have come between 5.1 and 6 s with rows has none. While a node learns which of many new queries are costly, for two or three windows, its costly ones get no rows.
Admission still does not price work, so the newest costly queries on a full node are answered only with `deadline`.

**Tests.** `WorkQueueTest` and `Worker.NewRunsLeaveTheNodesOwnThreadOnceAFewHaveStalledIt`. They replace `CostlyQueriesTest`, whose twelve queries had 10 s of work in each 3 s window, and so could not all be exact.

[A later fix](joins-starve-plain-queries.md) gave costly steps a thread of their own, and orders them by age alone.

The planner still cannot tell such a result from any other inexact one, as usage has no CPU time in it. No fix was tried. The test is `PlannerTest.KnownBugANewcomerThatNeverGetsCpuTimeIsMovedOrMadeCoarse`.
