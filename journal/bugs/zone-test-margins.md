# The loss of a zone leaves little margin (open)

**Found by** repeating `faults run zones` on six cores of a machine with about three runnable processes to a core. A result is due in 6 s.

| runs | watchers' patience | the latest result of each, s | passed |
|---|---|---|---|
| three in step, beside three of `short` | 1 s | 4.18, 4.00, 4.56, 4.63, 4.35, 4.60, 5.78, 7.24, 4.52 | 7 of 9 |
| three, 28 s apart, beside one of `short` | 1 s | 4.83, 4.42, 4.47, 4.95, 4.75, 3.79, 4.23, 4.76, 4.59, 4.32 | 10 of 10 |
| three, 28 s apart | 2 s | 4.66, 4.36, 4.85, 4.06, 3.73, 4.13, 4.44, 4.63, 3.58, 4.12, 3.46 | 11 of 11 |

The last two rows have [the fix for slow switches](slow-switch-holds-runs.md). No result was wrong or missing.

**The failures.** Both came in the burst of 100 requests, which begins 2.3 s into the first cut. In one, two results were late, and no watcher got a result for almost 2 s.
In the other, a change was answered 0.04 s before its first window, and its two queries named every switch there. The likely cause is a lack of CPU, as three bursts met:
the clients alone took over a second to start, against 0.4 s otherwise. That was not proved.

**The margins that remain.**

- A result that is still open when its zone goes comes about 2 s later. The planner and etcd's leader go with its owner.
- 95% of the results with rows that the surge misses must be exact, which allows two misses. Of the last 21 runs, four had one and one had two.
  Each was `telnet_payload_after_brute_force`, throttled around the third loss.
- A client that moves to the lost planner over 3.75 s after a close, and waits 2 s, gets that window's open results late. With 1 s, the same holds from 4.75 s.
  Ending runs sooner would not be enough, as results that were taken over come at up to 4.95 s. Only reading from two planners, as `watch` does, is safe.
  The test's watchers wait 2 s again, so they can be late in this way.

**A test for the last margin.** In `TimingTest.KnownBugALateTakeoverLeavesAClientTimeToChangePlanners`, an owner dies 3.4 s after the close with its result open. The result is committed in time, but not 2 s before that time ends.
Noticing the death takes 0.45 s, so only a far earlier deadline for every run would leave the client its 2 s. That was not tried, as it would degrade every result that waits for a switch.
