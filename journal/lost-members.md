# Outlasting a lost etcd member

**Problem.** The fault test on separate machines failed in two ways whenever an etcd host fell silent. A plan that
was published about 1 s before its window reached switches late, so they were named. And watchers that lost their
planner with that host got results after 6.1 s. A silent member was found only by timeouts: 0.75 s for a call,
doubling each time, and 1.75 s for a watch. A write that a member had passed to a lost leader also ran into them.

## Calls

| option | |
|---|---|
| Shorter timeouts | They grow on purpose, so that load does not turn into failure. |
| Send every slow call to a second member | It doubles the load on a store that is only busy. After a lost leader the copy is lost too, so it needs more copies, on a guessed schedule. |
| Probe every member with a small read, and send the call again only if its member is silent or Raft's term has changed | Chosen. The others were not built. |

Writes had never been sent twice. But every caller already retried after an error, with the first copy's fate unknown, so
their conditions had to allow it. Only a failed compare-and-swap is new: it may have lost to its own copy, and says so.
The simulator now repeats transactions.

`failover_bench` pauses each of three members in turn, 30 times, and times a write by each of six clients:

| | median | worst |
|---|---|---|
| 716f06f | 3,195 ms | 3,648 ms |
| ab4d9ea | 293 ms | 441 ms |

An earlier run of the new code had 589 ms at worst. The machine was busy in all three.

At first the slower copy was cancelled. On a busy cluster with no fault that closed two connections a second, each with a
warning in etcd's log. It now runs to its end.

## Watches

A quiet watch cannot be told from a dead one faster than etcd sends progress notices, and at 1,000 switches those
already cost etcd a core or two. So a watch has streams at two members, and needs no detection. That allowed half as many
notices on each, so an idle store sends as many as before.

## The sums

| a result, after the close | | a plan, before its window | |
|---|---|---|---|
| the run ends | T | least lead when the commit is sent | 1.2 s, from 0.3 s |
| commit | 0.1 s | election | 0.6 s |
| election | 0.6 s | a switch 80 ms away leaves a lost member, and reads (estimated) | 0.6 s |
| the test's watcher leaves a silent planner | 2.1 s | a switch waits for a plan that it knows of | 0.3 s to spare |
| the next planner opens the stream | 0, from 1.5 s | | |

So every T up to 3.2 s is safe. The largest term is the client's own: `watch` now waits 1 s, but the test's other two
watchers still wait 2 s. Three smaller gaps turned up on the way:

- A watcher that changes planner often could meet the lost one twice, while a late takeover's results waited behind the
  next window's. A backlog now goes oldest window first.
- A planner that heard nothing held its watchers for 2.25 to 2.49 s, as the end of the stream waited behind
  unacknowledged data. With a reset they leave in 1.18 to 1.59 s (five cuts each).
- After a cut a planner took watchers again before its own feed had reconnected. This was found by reading.

The lead first left out changes that name their window, such as a scenario's. At full size, after both kills of the leading
planner, one query named all 200 switches for a window. The new leader had caught up on changes just before that
boundary, so the plan presumably came too late. Such changes now keep the lead too. That run was not repeated.

## Still failing

`full --seed 2 --everywhere --round-trip 80 --loss 1` was run twice on three cores of an overloaded machine, and neither
run was judged. Before the surge the hopping watcher kept up. In the surge commits fell a minute behind, and distance
cannot be told from overload there.

The first run ended when an etcd member did not return in 90 s. It showed a real fault: a guard counted its stop for a lost
quorum as a failed start, and so first tried the oldest of the other disks. That is fixed. The second run was cut short.

`full --seed 4 --round-trip 80 --loss 1`, on the same three cores, failed with 688 late deliveries and 17 needlessly degraded results.
Its load was 10 a core at the median. Calls were sent again at most 90 times in 10 s, so copies did not feed the overload.
