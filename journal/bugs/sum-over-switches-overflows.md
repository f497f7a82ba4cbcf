# From 1,024 switches on, a query that mirrors packets was exact and empty

**Found by** a study of 2,000 switches, in which 35 of 251 queries had no rows and asked no switch.

**Cause.** `MirrorReader::Rows` added 2⁵³, the most packets that a window can have, for each switch that it had not heard. At 1,024 switches the sum turned negative, so the row that stands for unseen packets could occur at most a negative number of times, and nothing was in doubt.

**The kind.** We read every sum in `fetch`, `bounds` and `stream`.

| sums | verdict |
|---|---|
| Counters and cutoffs, in `Tally`, `PrefixBounds` and `Reduce` | Safe. They are capped at each step, or have 128 bits. |
| Dropped packets, lost draws, and the packets of a key | Safe. Each had a cap of its own. |
| Unseen mirrored packets | The wrong answer. |
| What a cell shows, what it lost, and what a watched key shows | With saturated counters at 512 switches, or at two in a long window, they overflowed. They choose the next question and prove nothing, so that could only cost exactness. |
| The usage that goes to the planner | A saturated switch reports all ones, which the planner knows to ignore. Added to another switch's, that wrapped to a small number, which the planner believed. |

All of those now use `AddSaturating`.

**Tests.** The property trials on 1,100 and 5,000 switches. With a data plane for each switch, one trial of 5,000 took 10 GB and 19 s. So 40 switches have packets, and the others answer from one idle data plane, which takes 350 MB.
Their first run hit the harness's cap of 100,000 reads in a run, which was set for five switches. Each idle switch now adds 100 to it.
