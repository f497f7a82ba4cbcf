# Counting rules, and the baseline under them

**Problem.** f68aea8's figures flattered it in two ways: an unpaced round trip was free, and cursors read from the store were not
tuples. They wronged it in a third, as a degraded result that was not compared counted as having rows. A new design could not be
compared with them.

## The baseline

The tag `counting-rules` is f68aea8 with the new scenarios and the least change that applies the rules. A stream node holds each
reply until 80 ms of trace time after its pull, and moves its clock only when all pulls are answered. Moving the clock on at each
reply would have been less code, but a slow reply would then have paid for the rounds that overtook it.

The rules cost it little. On ten windows of `small-surge`, 910 results of 997 were exact, against 912. At full size it is in the range
that f68aea8 had on other seeds; [performance](../docs/reference/performance.md) has the figures.

## Whether a degraded result is empty

| option | verdict |
|---|---|
| Evaluate a sample of them after each run | Reading the packets is a large part of the cost, and every run would pay it again. `check --decide` does this for all of them. |
| Compute every query's truth once | Chosen. It takes 8 core-hours for a storm, against 4.5 for the sample, and serves every later run. |

It matters where many results are degraded. With three of twenty windows lacking a truth, the baseline's `kestrel-1000` scored 26.4%; with all, 31.9%.

## Memory with 1,000 switches

`kestrel-1000` took 95 GB by its fifth window, and we suspected a leak. There is none: each of 1,000 processes levels off near 140 MB.
With 2,000 queries, heaptrack finds 37 MB of snapshots in a switch, 18 of pin tables, 12 of plans, 12 of classifiers and 10 of spills. The registers take 18.
Another 35 to 50 MB was free memory in the allocator's arenas, one for each thread. A switch now has one arena, which took its peak from
193 to 159 MB at the same CPU time. A fixed `mmap` threshold saved as much, at the price of page faults.

## Wrong guesses

- **That a surge's truth costs the same on any seed.** On seed 503 two distinct counts have thresholds within a tenth of each victim's
  sources. The sieve then rules out nothing, and one window did not finish in 3 core-hours. Those two were left out.
- **That an unpaced run minds no overload.** With etcd on a host full of busy switches, results were delivered minutes late. With 200 switches
  on a host, its network queue overflowed at every step of the replay's clock, and a window took 95 s in place of 37.

## Details as built in c54366f8

### The score

An **attack row** is a true row with the addresses of a running attack. It is in the attack's own query, or in one that is not known to have had
that row just before the attack. Its size is its value over the threshold. If the query does not output that value, it is the largest that is known of
the attack's own size in that window, a surge's SYNs for each victim, and a higher test that the row passed.
