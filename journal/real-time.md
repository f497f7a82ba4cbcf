# Four billion packets a second on many hosts

**Problem.** A switch that falls behind delays every result, and then skips packets. Kestrel's switches carry from
6 to 40 million packets a second, and the surge's hottest 143 million. `init` dealt them to hosts in order, with
the same threads each, so the heaviest host and the heaviest switch would have set the size of all.

## Placing switches

| option | verdict |
|---|---|
| In order, with more hosts | Keeps a site together, but three neighbours can sum to twice the mean. Still the default, as fault tests cut sites by host. |
| A list of one host for each switch | Already worked, but nothing told the user the loads. |
| Heaviest first onto the lightest host, by the scenario's own peak loads | Chosen, as `--pack`. On 68 hosts the heaviest gets 62 million of the storm, against a mean of 59. |

It packs by each switch's peak over the run, though peaks need not coincide. That is simple, and gives each of a
surge's hot switches a host of its own. To cut a site off, its five switches were then moved to two hosts by hand.

## Wrong guesses

- **A core's rate.** Four virtual machines did 12 to 15 million packets a second on a busy core, so 68 were taken. Those
  did 13 to 23 million, and were about half idle. Fewer would have done.
- **A regression that was none.** A rehearsal's median delivery went from 0.47 to 0.85 s after a batch of changes to
  the control path, and they got the blame. But the rehearsal had also gone from 50 switches a host to 67. Logging each
  reply showed it leave on time and arrive 0.3 or 0.7 s later, and the earlier build did the same on those hosts. The
  4,300 replies of a close overflowed a network queue of 2,000 packets. With three switches a host the median is 0.27 s.
- **The surge's size.** From the storm's rate, half of the full surge seemed safe on the fastest hosts. Its hot switches
  kept up for two windows, at up to 71 million packets a second. From the third, many fell behind at 45 to 50 million,
  and ten skipped. A re-plan is the likely cause; it was not profiled. At 30% none skipped.

## What only the full size showed

Two windows after each of three kills of the leading planner, one or two results named all 200 switches as missing.
Presumably [the new leader published a scenario's change too late](lost-members.md) for the switches to load it.

## A repeat on too few cores

Commit 839cabd was run on 398 cores in place of 700, with 40 hosts for the switches, on seed 401. We had guessed over 20 million
packets a second for a core of these newer CPUs. They did 13 to 21 million, and 16 on average, so the hosts were 78% busy.

| run | outcome |
|---|---|
| The storm, packed as if hosts were equal | Three switches on the slowest hosts fell behind at once. It was stopped after 17 windows. |
| The storm with the same seven faults, packed by each host's measured speed | 1.198 of 1.2 trillion packets in 100 windows. None was late, and none of 874 compared was wrong. But four hosts skipped packets, and 86 windows named a switch, of which 7 were the site's cut. Results waited for them: 2.07 s at the median, 2.33 at p99 and 3.40 at worst. The other 14 windows were 99.4% exact. |
| The surge at 30% | From its third window up to 21 switches fell behind, as hot switches now shared hosts. None was late; p99 was 3.59 s. |
| `kestrel-1000` at 1% | **It did not start.** |

So three quarters of a host's CPU, which the manual then allowed, can be too much. No result named all 200 switches after a kill of the leading planner.

In the surge, a removal that the scenario had scheduled came five windows late, after the leading planner was killed. `check` allows four,
and so counted five results as not due. With `--change-delay 6` it finds none wrong among 1,799.

### 1,000 nodes swamp a store that is starting

All hosts were started in the same second. For three minutes etcd, with four cores a member, never kept a leader. A node whose call
is refused tries again after 20 ms, and probes all three members with new TLS connections, which is the likely load. It was not profiled.
One machine shows the same, with 1,000 switches waiting and one core for each member.

Commit 134811b spreads those tries over 5 ms for each node, once an outage outlasts an election. In its one trial, on that busy
machine, etcd had a leader after 13 s and lost it 3 s later, probably as the switches opened their watches. It was taken back, since
it also delays recovery and was not shown to work. This is not fixed.

## Details as built in c54366f8

### Where to put nodes

- **Switches may be far away.** They are tested at a round trip of 80 ms, with 1% loss. They must reach the stream nodes and planners, but not etcd.
- **Keep stream nodes, planners and etcd within 30 ms of each other.** That allows three data centres, of which any one may be lost. At 80 ms,
  results can be late when etcd's leader fails.
- **Spread the stream nodes over hosts.** Those that are left after a failure have only their own shares of the budget.
- **Give each stream node a core,** two with 1,000 switches, or four with costly queries. All nodes work in the second after a window's close.
- **Give etcd 8 cores a member for 2,000 queries.** With 2, on 0.5.0, a commit took 0.3 s longer, and results were late for over 50 s after a 30 s outage.
- **Count packets, not bytes.** Each round is a question from every stream node to every switch, at about four packets each. On 0.5.0 a window had 2 rounds
  with 200 switches, and 8 to 11 with 1,000.
