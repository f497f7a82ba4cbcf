# Judging a faulty run from outside

## Which results are owed

The first idea was to let the scenario play its own query changes, as `reference` then gives the truth
directly. But during faults a change starts at whatever window the planner can commit, and the test has
to retry requests itself to learn anything about acknowledgements. So clients make the changes, the
checker replays their verdicts, and the reference evaluates every definition that ran over every window.
That is wasteful: 194 definitions for about 120 running queries took 9 minutes on 8 threads of a busy
machine, for a run of 10. Thresholds come from three factors to keep the number of definitions bounded.

## Whether a failover costs exactness

A result may be degraded for honest reasons, so "a stream node's death costs no exactness" has no truth
to compare with. A second run without faults would have other plans, as changes would land elsewhere.
The test uses canaries, which only a missing switch may degrade, and compares rates for the rest.

In the first ten-minute run no canary suffered from a stream fault. Queries that had been exact for three
windows became degraded 8 times in 2,298 in quiet windows, and 32 times in 3,218 near a stream fault.
That passed the test's limit narrowly. Eight of the 32 were the surge's first window, which happened to
have a fault too. Nearly all the others were `throttled` during the surge, some in queries that the surge
misses. A second run, on later code and another seed, showed no difference: 18 in 2,581 against 23 in
3,240. So failover at peak may cost some exactness, and the test is too blunt to settle it.

The first run compared no burst at all: each fell near a stream or switch fault, and the window was counted
under that. A window now counts under both.

## Cutting one process off on loopback

All nodes have one address. Blocking a node's ports misses the connections that it opens, and reading its
sockets from `/proc` misses new ones. Each node therefore runs under its own group id, and nftables marks
a connection by the group that opened it. That is why the test uses `init` and the role commands, not `up`.

One early run ended with a planner killed by SIGHUP. The cause was the test's: its shell had exited while
the planner was paused in the same process group. Nodes now have their own sessions.

## What it found

- **A woken stream node went over its share**, with 2,009 tuples of 2,000. The headroom covered the steady
  rate of pings, but not those that wait in the socket during a pause. Only the form without cuts showed
  it, where a pause falls early in a window of the surge. Charging old pings to the share would cost
  nothing at other times, but grants made before the pause may already fill it. So the headroom grew, from
  12 to 19 for each peer.
- **A result arrived after 5.96 s** when a planner was cut off from the store. That passed, by luck of
  timing. The planner sends watchers away once a call to the store fails, and the client's patience grows
  to 6 s after a slow spell. A beat that is unanswered for a second now has the same effect.

## The run on commit 9894128: failed

```sh
python3 -m faults run full --seed 3 --sample 30 --out DIR
```

It was run once, and exited with 1. The machine's 32 cores were shared with other jobs: the load per core
was 5.4 at the median and 8.1 at most.

| | |
|---|---|
| faults; windows | 24 kills, 12 pauses, 24 cuts; 207, of which 31 in outages |
| results | 23,994: 18,139 exact, 5,855 degraded |
| compared with the reference | 8,198 results, with 124,463 true rows; none wrong |
| missing, doubled, reordered, off a boundary, lost queries | 0 |
| **`late`** | **2,305** deliveries at three watchers: 1,005 results, in 14 windows |
| **`needlessly_degraded`** | **1,662** results, in 21 windows, name a switch that had no injected fault |
| delivery outside outages | median 0.24 s, p99 15.14 s, worst 24.02 s |
| peak tuples a second at a node | 4,895 of 5,000 |
| peak MiB | switch 151, stream 79, planner 682, etcd 278 |
| exactness lost | quiet 111 of 2,214; bursts 3 of 448; stream faults 11 of 2,782 |
| verdicts | 480 admitted, 313 removed, 1 unchanged; none coarse or refused |

All failures lie in three spells of the surge: windows 69 to 74, 95 to 102 and 108 to 116.

- **Switches fell behind.** In each spell, switches 11 and 12, where the surge enters, logged that they were
  3.2 to 3.8 s behind the clock, and skipped ahead. So naming them was right. Two windows name others too.
- **The guards stopped a slow store.** In the third spell the etcd leader was killed and came back with an
  empty disk. The guards of both live members then logged "there is no quorum" and stopped them, the first
  while results were still arriving. No result reached the steady watcher for about 10 s, and the worst delays are
  from there. A guard takes 4 s without an answer for a lost quorum, so it can turn a slow store into a
  stopped one. This is not fixed.
- The first two spells' lateness, up to 10.5 s, followed a cut of the leading planner and one of the etcd
  leader. The logs show only calls to etcd that their clients gave up.

Lack of CPU is the likely cause, but that is inferred: the load was higher still later in the run, mostly
after the surge, and nothing failed then. This record does not show that the commit is on time under faults.
With 5% of steady results lost in quiet windows, it also says little about what a failover costs.

The surge throttled queries that it misses: `dns_reflection` 75 times, `udp_amplification` 28 and
`fragment_flood` 14, against none outside it. The docs had said that it leaves them alone.

## The fix to the guards

A guard now stops its member only if the member says that it has no leader, or has not voted since it
started; one that is merely slow gets 16 times as long. The first attempt looked for a missing leader in
the status reply. But every request demands a leader, so the call fails instead, and a real loss of quorum
waited 64 s. `store_test.py` and a ten-minute run both showed that, and the run was stopped unjudged.

## Commit 20f43ad, with that fix

`python3 -m faults run full --seed 3 --sample 5` passed: 60 faults, 24,684 results, 1,538 of them compared
with the reference, and none wrong, missing, doubled, reordered or late. Outside outages delivery took 2.62 s
at p99 and 4.73 s at worst, and a node took at most 4,902 of its 5,000 tuples a second. Steady results lost
exactness 23 times in 3,541 near stream faults, against 6 in 2,182 otherwise.

The median load was 0.25 a core, against 5.4 in the failed run. So this shows that the fix broke nothing, not
that it cures lateness on an overloaded machine.

## A long path on one machine

The kernel here has no netem, so `--round-trip` uses a tunnel that sends each packet back later with its
addresses swapped. Cuts had been drops on arrival, by the connection's mark. Through the tunnel only the
caller's end has that mark, so packets are now given a TTL of 1 as they leave, and dropped on arrival.

These runs were of commit 9c0aed6, with 80 ms and 1% loss. The machine was overloaded, at 2.9 runnable
processes a core at the median and 6 at most, partly by a rehearsal of mine that ran beside them.

| run | outcome |
|---|---|
| `short`; `short --everywhere` | Both passed. |
| `full --seed 1 --sample 20` | **Failed**: one of 24,879 results, in the surge, was degraded by `deadline`. None was wrong (5,512 compared), late or missing. There were no debug logs, so the cause is unknown. |
| `full --seed 2 --everywhere` | **Failed**, and was stopped after 41 faults, so the checker never judged it. The steady watcher got results after 9 to 11 s when etcd's leader failed, and the hopping one fell 220 s behind. |

The run of seed 1 also showed a fault that the checker excused, as it came just after an outage. A switch was named
for two windows when etcd's leader paused. By the record's times, its plan load had gone to that member with
the 6 s of patience left over from the outage, and held up the later plans. Reads now go round a member that
a watch has lost. Sending every slow read twice was the other choice; it would double large loads on a slow path.

`--everywhere` is not fixed. With members 80 ms apart an election takes seconds, and a client that reconnects after
every 150 results seems to spend longer connecting than they take to come. So the promise of time now assumes that
only the switches are far away. The overload blurs how much of that failure is distance.

## On separate machines

Nine virtual machines of one or two cores: three with a planner and an etcd member each, eight stream nodes
two to a host (one pair beside a planner), two hosts of ten switches, and the recorder. The switches were 80 ms and 1% loss
from the rest. A fault came about every 10 s for ten minutes: power loss of a host or of all three etcd hosts,
a paused host, a host or site cut off both ways or one, or the leading planner or busiest stream node killed.
So a fault here often takes two stream nodes, or a planner with them, which the local test does only in an outage.
The second run had the same faults at the same times, but for three of the hosts drawn.

Copying each fault's times from the tool that inflicts it would have meant 120 timestamps by hand. Beacons
find them instead: in the first five minutes their starts agreed with the tool's within 0.1 s. A beacon that was
started together with `host` came up as much as 1.3 s late, so it now starts first.

| code | 27a455f, with the change of fe93fb1 | 942a342, with that of c0ef95a |
|---|---|---|
| results; compared with the reference | 26,155; 12,927 | 25,981; 7,502 |
| wrong, missing, doubled, reordered, lost queries | 0 | 0 |
| delivery outside outages: p50, p99, worst | 0.33, 2.88, 5.72 s | 0.37, 3.09, **6.24 s** |
| `late` | 0 | **10** |
| `needlessly_degraded` | **11** | 0 |
| exactness lost: quiet; near a stream fault | 3 of 1,751; **37 of 4,835** | 13 of 1,645; 29 of 4,733 |
| verdict | **failed** | **failed** |

- **Healthy switches were named**, one to three in a result, all in the surge. A run that ends names every
  switch that has told it nothing, so a first ask that was lost, or still waited for the budget, blamed the
  switch. That is inferred from the code and a unit test, as this run had no debug logs. A run now waits until 4.6 s
  for the first answer of a switch that is not silent, and the second run named none.
- **`exactness_lost` failed, then passed, and neither says much.** Most quiet windows lie outside the surge, and its
  first window, which degrades 7 to 10 queries, had a stream fault only in the first run. Within the surge the
  rates were 0.7% quiet and 1.5% near a fault, then 4.7% and 1.1%. The check was left as it is. Nearly
  all losses are `throttled` heavy queries with two of eight nodes down.
- **The hopping watcher got ten results after 6.1 to 6.2 s.** A site with a planner and two stream nodes was cut off
  1.55 s after a close. The takeovers were hungry, and ran until 4.5 s. The watcher had just moved to the lost
  planner, and took 2 s to leave it. Takeovers now end by 3.7 s if that leaves them 0.6 s. A shorter silence
  limit was the other choice, but it is the clients' own, and the test's watchers would have had to change.
  Commits after 3.8 s are still possible, when a node fails late in a run, and can still be late this way.

## An independent repeat

The promises were listed from the manual before the checker was read. The record did not cover alerts, nor that a
request's changes start together; both are now checked. It still does not cover refusals, coarser admissions, a
switch with several threads, or the time by which a change starts. The manual gave two windows for that, and
8, 8 and 89 of about 500 requests in the runs below took longer, up to 10.9 s; the manual was corrected.

Since 9c0aed6 no limit, timing or seed of this test's checker, or of the simulator's five checkers, has been loosened.
One new check was: e4b3a4c exempted divided runs from the simulator's failover check after one failed it, and
ccf8f3d undid that. 80be6fb changed the property test's spill reserves, as the first form broke a switch's limit.

The runs on separate machines were set up as above, and all three had the same 59 faults and client seed, 71. The
faults fell at different points of a window. In the first, the beacons' list was compared with what was done, and
excused nothing else. The runs on one machine were `full --seed 17 --sample 50`, alone on 8 cores, with 60 faults.

| | separate machines | | | one machine | |
|---|---|---|---|---|---|
| commit | 37827b3 | 10b6f2f | 994003a | 10b6f2f | 994003a |
| results, at each of three watchers | 25,593 | 25,632 | 25,666 | 24,220 | 24,676 |
| compared with the reference | 12,598 | 3,999 | 11,888 | 11,355 | 11,778 |
| their true rows that were named | 44% | 12% | 39% | 73% | 81% |
| wrong, missing, doubled, reordered, off a boundary | 0 | 0 | 0 | 0 | 0 |
| lost queries, repeated changes, unnamed switches | 0 | 0 | 0 | 0 | 0 |
| alert events; wrong | 11,200; 0 | 12,271; 0 | 10,749; 0 | 11,491; 0 | 11,434; 0 |
| peak tuples a second, of 5,000 | 4,869 | 4,866 | 4,874 | 4,867 | 4,883 |
| windows; in outages | 216; 37 | 215; 45 | 216; 40 | 205; 34 | 206; 34 |
| delivery outside outages: p99, worst | 3.35, **6.13 s** | 3.40, **6.12 s** | 3.17, 4.93 s | 2.55, 4.62 s | 2.54, 4.14 s |
| `late` | **16** | **46** | 0 | 0 | 0 |
| `needlessly_degraded` | **2** | **2** | **2** | 0 | 0 |
| exactness lost: quiet | 7 of 2,166 | 5 of 2,094 | 6 of 2,071 | 5 of 2,648 | 3 of 2,701 |
| near a stream fault | 28 of 3,756 | 25 of 3,356 | **33 of 3,614** | 16 of 3,342 | **19 of 3,305** |
| verdict | **failed** | **failed** | **failed** | passed | **failed** |

Each run's sample has other queries, so the shares of rows named do not compare. Parts of runs were handed
out 23 to 53 times in each. No run on separate machines has passed yet.

- **Late, on 37827b3.** A site with a planner and an etcd member was cut off 2.55 s after a close. The hopping watcher
  moved to a healthy planner, got nothing, and then lost 2 s at the one cut off. That the healthy planner sent it
  away after one lost call to the store is inferred from the times and the code. 994003a keeps watchers through that.
- **Late, on 10b6f2f.** The host of two watchers' planner was cut off 2.49 s after a close. They left it 2 s later,
  and the next planner took 1.5 s to send anything, probably because opening a stream reads the store. 994003a does
  not change that, so its run does not show that this is cured.
- **Healthy switches are named**, in four results over the three runs: one switch three times, and ten once. Each
  time a change was acknowledged 0.4 to 1 s before its window while an etcd host was down. The switches
  presumably loaded the plan too late, as a silent member is left only after 1.75 s. Promise 3 allows that, the
  checker does not, and it is not fixed.
- **Two runs ended as `deadline`** with no switch at fault: a heavy one on a node that had just restarted, and a
  takeover that was stopped at 3.7 s.
- **`exactness_lost`, twice on 994003a.** On separate machines nine of the 33 were in the surge's first window. Within
  the surge the rates were 0.8% quiet and 1.5% near a fault; outside it, none of 1,337 against 8 of 1,903. On one
  machine all 19 were in the surge, at 1.0% against 0.4%; the run that passed had 0.8% against 0.7%. Nearly all are
  `throttled`. Most quiet windows lie outside the surge, so the check overstates the gap. But all five runs lean the same
  way, so a failover probably does cost a few queries their exactness. The check was left as it is.
- **The surge degrades queries that it misses**, which no check judges. On separate machines, away from switch faults and
  outages, 2.5 to 4.1% of the results of the DNS, UDP and fragment queries were `throttled` in the surge, and
  at most 0.4% outside it.

## The runs up to 0a07339

The promises were listed from the manual again before the checker was read. Three things that the record showed were
not judged, and now are: when a change starts (`slow_change`), what a surge costs the queries that it misses, and a whole
query that turns coarse (both `starved`). The limit of 95% is the benchmark's target, and was set before any run.
Refusals, coarser admissions and threads need another workload, so they got the form `crowded`. Its first draft met
no refusal, and its greedy queries were made more varied. No limit, timing or workload of `short` or `full` changed.

The diffs to the simulator and the tests since 716f06f loosen no check. A planted bug now also lifts a new limit on a
pull, without which it could no longer flood a node.

Every run is listed. Those on separate machines had client seed 71 and the kinds and times of the earlier 59 faults,
but some other hosts. The first lacked its four kills of single processes, through a mistake in a script, and the second
had no faults for a minute, and so six fewer. One machine is `full --sample 50`, alone on 8 cores.

| where | commit | seed | results; compared | delivery: p99, worst | exactness lost: quiet; stream fault | exact beside the surge | verdict |
|---|---|---|---|---|---|---|---|
| separate | 401ef43 | 71 | 25,806; 0 | 2.94, 5.36 s | 7 of 2,534; 30 of 3,091 | 95.5% | **`exactness_lost`, `needlessly_degraded`** |
| | 12aa2dd | 71 | 25,595; 9,139 | 2.85, 5.38 s | 3 of 3,057; 22 of 3,185 | 99.6% | **`exactness_lost`** |
| | 7dd8146 | 71 | 25,920; 0 | 3.28, 5.31 s | 1 of 2,168; 24 of 3,373 | 96.8% | **`exactness_lost`** |
| | ca4c2d6 | 71 | 25,603; 8,642 | 3.27, 5.38 s | 2 of 1,927; 25 of 3,669 | 99.2% | **`exactness_lost`** |
| | d2d580e | 71 | 25,771; 12,249 | 3.26, 5.17 s | 4 of 2,128; 14 of 3,609 | 99.4% | passed |
| | **0a07339** | 71 | 25,746; 12,226 | 3.24, 5.03 s | 4 of 2,120; 18 of 3,308 | 99.6% | passed |
| one machine | 401ef43 | 17 | 24,622; 11,757 | 2.53, 4.61 s | 4 of 2,581; 16 of 3,644 | 99.3% | passed |
| | 12aa2dd | 17 | 24,559; 11,673 | 2.58, 4.63 s | 2 of 2,446; 11 of 3,604 | 99.8% | passed |
| | 33ae118 | 17 | 24,668; 11,805 | 2.59, 4.54 s | 3 of 2,579; 7 of 3,466 | 99.4% | passed |
| | ca4c2d6 | 17 | 25,081; 11,763 | 2.60, 4.37 s | 4 of 2,824; 7 of 3,433 | 99.6% | passed |
| | ca4c2d6 | 29 | 24,691; 11,893 | 2.80, 5.35 s | 12 of 2,058; 10 of 3,888 | 99.6% | passed |
| | d2d580e | 17 | 24,877; 12,115 | 2.68, 4.79 s | 1 of 2,725; 13 of 3,384 | 99.7% | passed |
| | d2d580e | 43 | 24,510; 11,540 | 2.63, 4.75 s | 14 of 2,384; 6 of 3,600 | 99.5% | passed |
| | **0a07339** | 17 | 25,295; 12,131 | 2.62, 4.53 s | 0 of 2,719; 11 of 3,482 | 99.9% | **`exactness_lost`** |
| | **0a07339** | 59 | 24,998; 11,901 | 2.68, 4.61 s | 2 of 2,689; 18 of 3,081 | 99.8% | **`exactness_lost`** |
| `crowded` | 716f06f, draft | 1 | 12,649; 3,754 | 2.82, 4.54 s | 17 of 1,227; 21 of 1,422 | 93.9% | **`starved`, `unchecked`** |
| | 716f06f | 1 | 12,712; 3,927 | 2.56, 5.15 s | 26 of 1,175; 20 of 1,481 | 92.1% | **`starved`** |
| | 12aa2dd | 1 | 12,647; 3,838 | 2.89, 6.18 s | 18 of 1,319; 5 of 1,538 | 100% | **`late`, `needlessly_degraded`** |
| | 7dd8146 | 1 | 12,573; 4,026 | 2.76, 3.75 s | 9 of 1,398; 4 of 1,594 | 100% | passed |
| | ca4c2d6 | 1 | 12,934; all | 3.31, 4.77 s | 9 of 1,455; 11 of 1,504 | 99.3% | passed |
| | d2d580e | 1 | 12,534; all | 2.88, 5.27 s | 18 of 1,332; 2 of 1,631 | 99.7% | passed |
| | **0a07339** | 1 | 12,860; all | 3.31, 4.62 s | 11 of 1,345; 6 of 1,602 | 99.7% | passed |

Delivery is outside outages, which take 16 to 21% of the windows. Separate machines were run on no other seed, and
their fixes were made on this one.

No compared result was wrong, and no run had a missing, doubled or reordered result, a lost query or a node over its share.

- **Coarse queries starved whole ones**, on 716f06f in both `crowded` runs. Untouched queries were all exact until the greedy
  ones came, and 85 to 88% even after the surge. Admission had let them take the spill pools.
- **Overtime made a result late**, on 12aa2dd in `crowded`. A run went on until 3.70 s, its watcher's planner went deaf at that
  moment, and the watcher left it at 6.11 s. Overtime now ends by 3.3 s. In the same run a canary was degraded in
  its first two windows, as a new estimate left it too few spills.
- **`deadline` with no switch at fault**, twice on 401ef43: a takeover, and a heavy run on a node that had just restarted.
- **Throttling stuck**, on 7dd8146: a query that was throttled once stayed so for up to eight windows. That passed, at 96.8%.
- **`short` failed as `starved`** on 401ef43, on ca4c2d6 and in one of six runs on d2d580e, and passed on 12aa2dd. In the two
  that were examined, four copies of one attacked query were throttled, the second time on a node with takeovers.
  The manual allows that loss, the target does not, and the check was left as it is. 0a07339 gives such twins different
  owners, and passed eight of eight.
- **`exactness_lost` is not cured: 0a07339 failed it on one machine, with both seeds.** On every commit a stream fault costs 0.2 to
  1% of steady results their exactness, nearly all in the surge, and mostly as `throttled`. Whether that fails turns on a handful of
  losses in quiet windows: seed 17 lost 11 and passed, then 13 and passed, then 11 and failed. So neither the passes
  nor the failures show a change between the last commits. The check also measures the surge. Its first window degrades
  eight or nine SYN queries; beside a fault that counts against the run (seed 59, and always on separate machines), and
  in a quiet window it would make the check lenient. With seed 17, only 565 of the quiet results lay in the surge, against 2,053
  near faults. Leaving out the first window would have passed most failed runs, so it is no replacement as strict, and
  none was made.
- **The simulator** failed 3 of seeds 0 to 9,999 on ca4c2d6: two light runs degraded by a failover, and a canary that the planner
  had mirrored. The system was fixed for each. All 10,000 pass on d2d580e and on 0a07339, where a failover at the peak
  degraded 661 of 5,100 heavy results and none of 36,476 light ones.

## A control for `exactness_lost`

**The old check was wrong.** Two `full` records of 1c24bd6 were made on real processes, side by side on 8 cores, with no fault.
Each was judged against the fault lists that seeds 1 to 200 would give. Those were drawn as the test draws them, with
assumed times for restarts.

| client seed | losses: surge's first window; rest of it; outside | lists that fail the old check | the new one |
|---|---|---|---|
| 59 | 9; 12; 1 | 118, those of 59 and 71 among them | 0 |
| 17 | 9; 15; 1 | 8, none of 17, 59 and 71 | 1 |

The first record failed even with an empty list, as a burst met the surge's first window; that also explains its 118. A
replay with no changes loses eight of those nine results too. In the second, the eight failures had a listed fault or
a burst at that window. The old check erred the other way as well: if that window was quiet, its losses hid later ones.

Four earlier records, made at once beside a replay, overloaded their cores and were not judged. Four fault-free `short`
records failed neither check.

This does not clear the failures of 0a07339, whose records are gone. With seed 59's list, the fault-free records lose 16 and 14
results near faults, against 18. With seed 17's they lose 4 and 7, against 11, and pass the old check.

[The new check](../tests/faults/promises.md#what-a-fault-costs) compares like with like. A paced control would double the
test's time, and an unpaced one adds 3 s to `short`. Losses were planted at random in the two records, under the lists of
seeds 1 to 50 that passed both checks. Each cell gives the catches of the old check, and then of the new.

| planted | lists | 4 losses | 8 | 12 | 16 |
|---|---|---|---|---|---|
| near stream faults, outside the surge | 68 | 2; 7 | 7; 37 | 22; 63 | 38; 68 |
| in the surge | 68 | 2; 6 | 7; 39 | 21; 63 | 37; 68 |
| in the surge, strained queries only | 68 | 1; 4 | 7; 40 | 23; 63 | 36; 67 |
| in its first window (seed 17's record, old failures included) | 19 | 4; 19 | 6; 19 | 9; 19 | 16; 19 |
| in bursts | 68 | 8; 68 | 61; 68 | 68; 68 | 68; 68 |

**Where it is weaker.** With 4 or 8 losses planted near stream faults, the old check alone caught 10 of 408 cases; with 12 or more,
none. One to three extra losses in the surge's first window fail only if the total does, where the old check often failed
with none. A result that the control loses in that window cannot count against a fault.

The limits were chosen on these records, so one false alarm in 400 is optimistic; there is no fault-free record of `crowded` or of
separate machines. They were fixed before any new `full` run with faults. One `short` run with faults, which passed, came before the cap of 2%.
That cap was added because one replay had 25 strained losses and another 11, and the first halved what the check caught.

The manual's promises were listed again. The record could show these, and no check judges them: that a change starts at least two
thirds of a window after its request; that an alert which should end or be updated is; a result's `labels`, `keys`, `suspects`
and `drained`; that `refining` keys are counted two windows later; and that exactness returns within ten windows.

## The checked commit: 839cabd

4dfd70f was checked first. It failed two new checks, and 839cabd has the fixes. **839cabd passed four runs of five, and
failed `crowded` as `exactness_lost`.**

### A review of the control

The review, by a model that wrote neither the product nor the test, was finished before any verdict was read.

The old check was indeed wrong. Judged again with no faults listed, the fault-free record of seed 59 fails it at p = 10⁻¹⁰, and all 126 false alarms
have a fault or a burst at the surge's first window. But that justifies leaving out only the control's losses in that window.
The replacement also dropped the overall comparison, and would probably have passed 0a07339's seed 17, which the
evidence does not clear. That comparison is back beside the new ones, with its old limit and without those losses.
It adds no false alarm in the 400 lists. The planted cases that only the old check catches fall from 10 to 5 of 408.

Three weaknesses remain. The control is the product too, so what the surge costs with no fault is left to `starved` and the benchmarks.
A loss in the first window is excused even if its reason is worse than the control's, as happens with no fault too. And a low
rate of plain losses can offset a high rate of strained ones.

The promises were listed again. Now judged too: an alert's overdue `end` or `update`, a result's `labels`, `keys` and `drained`,
a change's least notice, and `refining` keys (`slow_refinement`). No promise covers `suspects`, and the record cannot show whether
there is room for exactness to return within ten windows.

### The runs

Every run is listed, and none was repeated on one commit. Both commits had the same seeds, and on separate machines the same
59 faults, with client seed 71. The beacons listed those faults and no others. Each run on one machine had its own 8 cores.

| commit | run | results; compared | delivery: p99, worst | exactness lost: quiet; burst; stream fault | the old check: p, verdict | verdict |
|---|---|---|---|---|---|---|
| 4dfd70f | separate | 25,724; 4,107 | 3.33, 5.41 s | 5 of 2,255; 1 of 269; 26 of 4,532 | 3×10⁻⁴, passes | **`wrong_alert`, `slow_refinement`** |
| | seed 17 | 24,425; 11,828 | 2.65, 4.10 s | 4 of 2,627; 0 of 281; 8 of 3,652 | 0.4, passes | **`wrong_alert`, `slow_refinement`** |
| | seed 59 | 25,194; 11,979 | 2.66, 5.22 s | 3 of 2,834; 0 of 237; 15 of 3,141 | 6×10⁻⁵, passes | passed |
| | `crowded` | 12,500; all | 2.86, 4.11 s | 15 of 1,356; 0 of 89; 5 of 1,636 | 1, passes | **`wrong_alert`** |
| | `short` | 1,554; all | 2.52, 4.21 s | 0 of 29; 2 of 16; 0 of 116 | 0.09, passes | passed |
| **839cabd** | separate | 25,392; 11,621 | 3.32, 5.45 s | 4 of 2,263; 0 of 323; 26 of 4,500 | 2×10⁻⁵, passes | passed |
| | seed 17 | 24,703; 11,571 | 2.73, 3.82 s | 3 of 2,665; 1 of 280; 6 of 3,410 | 0.3, passes | passed |
| | seed 59 | 24,843; 11,523 | 2.64, 4.82 s | 1 of 2,881; 2 of 229; 14 of 3,155 | 9×10⁻⁸, **fails** | passed |
| | `crowded` | 12,327; all | 2.79, 4.63 s | 10 of 1,356; 1 of 90; 8 of 1,546 | 0.5, passes | **`exactness_lost`** |
| | `short` | 1,629; all | 2.52, 4.14 s | 0 of 29; 2 of 16; 0 of 116 | 0.09, passes | passed |

The losses are as the old check counts them, with nothing left out. No compared result was wrong, and no run had a missing, doubled,
reordered or late result, a lost query or a node over its share.

- **Alerts did not end**, on 4dfd70f. Once a query was replaced by one with other key columns, the old alerts stayed for as long
  as the new results were degraded: up to 35 windows too long. A fault-free record showed it too. It is fixed.
- **Keys stayed `refining`** for up to five windows, on 4dfd70f, and past two in both fault-free records. A pinned key that is still in doubt now
  gives `overflow`. That corrects the reason, and makes no result exact sooner. The manual also gained
  [exceptions](../docs/reference/results.md#pins). The check had already failed, so it was left without them, and no run of 839cabd needed them.
- **`crowded` failed on 839cabd**, with 8 losses near stream faults where 2.8 were usual (p = 0.008). All were `throttled`, and lay in six
  windows. Three came at 3.3 s with a stream node down or cut off, and were exact again in the next window. The manual allows that for a
  heavy query, but the record does not show which were heavy. There is no fault-free record of `crowded`, so a false alarm is
  not ruled out either. It is not fixed.
- **Seed 59 would fail the old check** on 839cabd. Eight of its 14 losses are in the surge's first window, and the control has them too.
- **The passes do not show that a failover is free.** On separate machines, strained results were lost 13 times in 220 near a
  fault, against 11 in 592 in quiet windows and the control. Few plain losses kept the total within its limit.

`short` was also run twice on 839cabd's code as `faults_test.py`. Beside three hundred runnable processes it failed as `late`, `starved` and
`exactness_lost`. On four cores of its own it passed.
