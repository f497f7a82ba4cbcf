# The control path

**Problem.** With few packets, what is left of a window is plans, questions, answers and commits. That
must keep up on the wall clock with 200 switches, and with 1,000 switches and 2,000 queries.
`bench/control_path.py` measures it.

## Where the time went

The guess was the switch's scan of its tables for 500 queries. With 200 switches that was about 9 ms of a
window, under a tenth of the switch's CPU. The profiles showed other things.

| cost | size | what was done |
|---|---|---|
| Every node read the whole plan at each change | 160 KB a switch and 350 KB a stream node, at about 2 ms of etcd's CPU for each 100 KB | A zstd patch on the plan before, named by the hash of what it applies to. A node without that base reads the whole plan, so the stored format is the same. |
| A switch woke up for each of 100 slices, and for two timers | About 1,000 wake-ups a window on a slowed clock | Light traffic that can wait is read in strides of up to ten slices. An interface's cannot wait. |
| The transport walked all its peers ten times a second | 3% of a node or more | It visits only those with data in flight or a dial due. |
| A stream node walked the accounts of all queries at each step | A quarter of its CPU with 500 queries, and 70% with 2,000 and a backlog | It keeps a list of those in which it may have something to do. |

With 200 switches on an idle machine, the first three and other changes of the same day took a switch from
75 to 53 ms of CPU a window, etcd from 4.2 to 3.2 s, and delivery at p99 from 0.70 to 0.52 s. The gain of
the fourth was not measured.

## What failed

kestrel-1000 does not keep up with its 1,068 processes on one machine of 32 cores. At full speed
nearly every result was late, by 30 s at p99, and etcd took 11 cores during the backlog. On a clock at 0.3
of full speed, the one run in six that ended within 92 s had 14% of its results late and 39% exact.

No steady window was reached, so the cause is not isolated. The next suspect is the reading of cursors.
Through etcd's JSON gateway, all 2,000 cost 37 ms of its CPU, and the 125 that a node is near to cost
11 ms. Each of 64 nodes reads all of them once a window, and one of the two sets every 0.4 s while results
are overdue: two to six cores, just when etcd is needed for commits. Asking only for the cursors that
changed cost 8 ms in a trial where one in twenty had, and `GOGC=400` saved a quarter. Neither was built.
