# Sharing a stream node in a surge

**Problem.** In small-surge, seed 103, only 94.0% of the results that the surge misses were exact. The logs
showed every node at its share, and two causes. The pool was split evenly over what was *left*, so a
flooded query that had already taken 6,000 tuples got as much again as one that needed 1,200 in all. And the
flooded queries' last rounds of one window stood in the way of the next window's first. Shared tables were
not the cause of the `throttled` results. The node's single thread cannot have been either, as an unpaced
clock does not count computing; on the wall clock a heavy run held it for up to 430 ms.

## What a query is entitled to

| option | verdict |
|---|---|
| Only the plan's reservation. | What was there. It follows traffic late, and grows for the flooded queries too. |
| Least spent first, with no history. | Reasoned through. A node cannot tell how many of its runs will turn out light, so the heavy ones get too small an allowance at first, and give up. |
| The reservation, then what the query's recent unthrottled runs took, then one level for all. | Chosen. |

Seeds 101 to 103 then gave 100%, 100% and 98.0%, on a main that also had other changes. Of the three misses left in
103, two were `refining`, so about registers, and one was a query that took 6,800 tuples in that window.

A run whose allowance buys nothing used to end. It now waits, and is priced again when others finish.

Two first attempts failed. Ordering runs by their entitlement alone let a glutton with none go first, with a
huge round; a run now has one turn for what it is assured of and another at the pool. And keeping three
quarters of the share free for the answers of a divided run starved the node's other runs for the whole window
(5,948 tuples taken in, of about 12,000). It is now under a third, and only in the last second.

## Moving work to idle nodes

Moving whole queries by a new plan was the first idea. A plan starts five windows after the usage that
causes it in a replay, which is half the surge, and does nothing for one query that exceeds a share alone.
Parts of a run go to peers within the window instead. Peers commit nothing, so the cursor's
compare-and-swap is untouched.

An owner learns of load, life and progress from ordinary pongs, which already had room in the budget. It
grants each answer only when it is due: a grant made with the request would have locked its share for 2 s.

At first peers judged their load by what they had spent so far. In small-surge all eight then looked free,
swapped parts, and answered with nothing. A node now takes no part while one of its own queries is hungry, or
was in the last window, and drops a fresh part when one turns so.

## Failover at the peak

Slack that is always kept would cost the flooded queries in every window. A successor instead keeps room
from the moment that its pings go unanswered, 0.9 s after the close, just before the first second's tuples
stop counting. A run that is taken over also gets a full 2.5 s. Its deadline used to be extended by 0.2 s at a
time, so it never saw a budget worth planning for.

The simulator compares twin runs of a seed. In the first 2,000 seeds, of the results that were exact without
the failure, 7,132 of 7,133 light ones stayed exact and within 3 s. The one exception, seed 836, was most likely a divided run, as the
checker goes by the owner's tuples alone; later code no longer repeats it. Divided runs were exempted from the check
for a while because of it. That only hid the case, and was undone. Of 885 heavy ones, 138 were degraded and 42 took over 3 s.
`tests/peak_test.py` also passes on release 0.1.0, so it guards the promise but does not show the gain.

Those heavy runs had needed most of a node's window, and mostly fell 10 to 25% short. Giving every run of the
successor until 4.6 s saved 3 of 14 in 300 seeds, and would deliver the hopeless ones that late too. It was
not kept.

## Overload

The demo cluster was pinned to one core beside 60 busy loops for 30 s. No result was delivered meanwhile. All
ten windows came, exact and in order, within about a second of the end, and no process was restarted. Its
traffic is light: a switch that falls a window behind skips ahead, and is then named in the results.

## A long, nearly empty capture

430 windows took 3.7 to 7.6 s, with 10 to 13 s of CPU in etcd: each window had a reading of the plans at each
switch, and a reading and a commit at each stream node. Replaying several windows at once would have changed
which pins each window gets. So the lockstep stays, and the store left it: the conductor passes on the
latest plan's revision, and windows that take under 0.1 s share commits. The same capture then took 2.0 to
2.2 s, with 3.7 s in etcd and the same results, at a load average of 80 on 32 cores.
