# Alerts before the close

## The problem

At their defaults, FastNetMon reported a flood of 50 times the threshold in 0.71 s, and 0.7.0 took 1.57 s, against a floor of 0.06 s. Nearly all of that was waiting for the window to close.
[Notices](early-alerts.md) had removed the wait for a slow switch, but not that one. A count under a key's name is a lower bound at any moment, so the proof was there, and only had to reach a stream node.

## What was chosen

| question | chosen | others, and why not |
|---|---|---|
| How does the pipeline notice a key? | After a list of updates is counted, one in up to 32 is compared with its region's step, and its slot is noted. The agent reads the noted slots every 30 ms. | A test in each vector needs a step for each lane, which is one more gather, in code that was being rewritten. A scan of all rows would be a shortcut that no chip has. |
| Who gets the digests? | The query's owner, which knows the keys that have alerts. | A few lookouts, as for the preview. Each would need up to 40% of its share. |
| How are ordinary heavy keys kept out? | The agent remembers each noted key's count in the last window, and tells only of one at twice that pace, or with a quarter of the threshold. | A step that is high enough to do that alone would hide a thin attack. |
| How is the rest of a thin attack found? | At an eighth of the threshold, the owner has every switch follow the key. Each then sends it as often as its credit allows. | Polls timed by the key's rate. They need fewer tuples, but a round trip for each wrong guess, and an estimate of the start. |
| How is a proved key silenced? | It is no longer followed, and no longer leaps. | A list of keys with alerts in each request. |
| What proves the row? | The query's own steps, over that key's row with no upper bounds, and any rows for all else. | A list of templates. |
| May it pass an earlier result? | Yes, up to two of the same version, for a key that has no alert. The event says so, and those results leave the alert alone. | Waiting. With a switch 2.4 s slow there is nearly always such a result. Passing for keys that have alerts would need the holds of windows that are not judged yet. |
| What keeps a suspicion apart from the certain event of its window? | Its `window` is one less. | An id of its own. Its `end` would then come after the certain `start`, and be the last word on the victim for a receiver that goes by key. |
| Which value does a suspicion take for the joined count? | What the key has under its own name. | The cell's total, which is an upper bound, and so would hide most victims behind their neighbours' data. |

Queries with `group_alerts_by` wait for the close. An alert has one event in a window, so an early start would list a carpet's first net, and put off the others by a window.

## What went wrong

- **A rate is no credit.** The first requests gave each switch a rate. A node that was paused then took in several seconds' digests at once, and simulator seed 2000010 had 753 tuples in a second, of 752.
  Now a switch may send only so many beyond the last that the node has heard.
- **A twentieth was kept free all the time,** though at most half of that can arrive unasked. A run of the fault test `short` then had 29 of 31 results exact beside the surge, where it needs 95%. The host was overloaded, so that may not have been the cause.
  Now only the open credits are kept free, and they are renewed only while a third of the share is.
- **The `window` of a suspicion misled two of our own readers.** The page linked it to the result before the attack, and a test looked the key up there. Both now use `since_window`, and the changelog tells receivers to.
- **A suspicion made every peak inexact,** so the page showed each attack's length as a lower bound. Its own window's row now replaces it.
- **The step was a quarter of a switch's share at first.** Of the 248 digests in a calm window, 112 had under a 512th of the threshold, so it is now a half.

## Measured

All on a Zen 5 host with a load of 40 to 75 on 32 cores, with no delay on the links. Nothing was tuned on these seeds.

**One host.** On 7facee29 and seed 917, `bench/detect.py` gave medians of 2.17, 0.64 and 0.09 s, against FastNetMon's 5.99, 1.72 and 0.71. They were 0.03 to 0.05 s over their floors. An earlier run of six floods each, on the first version, had 2.41, 0.63 and 0.09 s, over floors of 2.34, 0.60 and 0.06.

**Twenty switches.** `bench/hosts.py rehearse`, on four cores, with 24 windows and 40 attacks a minute. One run each, in which 172, 91 and 91 results were compared with the truth, and none was wrong.

| | storm, seed 311 | slow, seed 312 | the same, with the later changes |
|---|---|---|---|
| to detect counts and sums at 5 times or more: median, worst | 0.43, 1.07 (8) | 0.50, 1.17 (10) | 0.51, 1.07 (10) |
| to alert, all victims: median | 0.21 (94, one without) | 0.32 (96) | 0.26 (96) |
| the early ones of other queries: fastest, median | | 0.25, 0.32 | 0.12, 0.24 |
| digests a second, of a budget of 40,000 | 661 | 574 | 344 |
| early suspicions; never certain | 14; 0 | 17; 2 | 18; 2 |

The later changes are the larger step, which accounts for the digests, and a first round that does not wait for a switch that was slow in the last window, which accounts for the third row.

**Where the time after the close goes.** In the simulator, with switches 80 ms away, a count's notice left 200 ms after the close, and a distinct count's after 266 ms. All of the 200 ms was the wait for the slow switch.
On loopback, the alerts that took 1.05 s were mostly of one network-wide distinct count, and probably waited for the next second's budget.

**One switch at full size,** in virtual time, with 99 million packets a window and the first step: 142 of the 500 queries are watched. The agent read 290 slots each time, which took 46 to 52 ms a window, beside 2 s for the packets.
The cost of the test in the pipeline was lost in the noise: 23.3 ns a packet without, and 19.9 to 23.8 with. The switch offered 248 digests in a calm window, and at most 24 to one node. For 200 such switches that is 16,500 tuples a second, or 0.8% of the budget.

**A thin attack** of five times its threshold over 200 switches, 80 ms away and with a full-size node's share, has its alert within 1 s in the simulator. It has no other traffic beside it.

**Against the truth.** 180 simulator seeds with faults passed. The 120 whose counts were kept compared 13,025 early alerts with the truth, of which 3,834 came before the close and 758 passed an earlier result.
The fault tests `short`, `interfaces`, `interfaces --restarts` and `mixed` had 706, 326, 92 and 797, and none was false. The last first failed, as its checker took a new alert's early suspicion for a sighting of the key's earlier alert. The same record passes with that mended.

## What stands in the way

- A thin attack of a few hundred packets in all is noticed late, as the emulator tests one update in 32. At one full-size switch, two of six thin victims were never noted, with 70 packets and 4. The other four were noted before half of their time to the threshold, and had their whole share under their names.
- With more switches than a twentieth of a node's share, no switch gets a credit. At 31,250 tuples a second that is 1,562 switches.
- Distinct counts, `every`, and keys by `switch` or `site` have no digests. The last two need only more code. A distinct count needs its pairs, and each look at a sample adds to its chance of error.
- While a switch is slow, 4 of the 16 stock kinds cannot be certain before it answers, as it could refute them. So the median victim is one of a distinct count, which needs two rounds or more. With 80 ms a round, 0.25 s is probably still missed.
- Of the rehearsals' 49 early suspicions, four never became certain, all in one query. Nor did 65 of the 500 in the fault test `mixed`, in which switches are often missing. They were not looked into, and may miss the target of under 2% false.
- Live switches compare their samples as of their last digests, which can be 0.2 s apart. That finds transit a little less surely than whole windows do, and it is tested only with planted samples.

## A fault of the checker

A fault test once reported that an alert lacked its end. The alert was an early suspicion in its query's first window, and throttled results then rightly kept it up. The checker filed such a sighting under the window before, of which that query had no result, and so lost it. It now takes the event itself as the sighting.

## Details as built in 0.8.0

### An early alert

A count that a switch has made under a key's name is a lower bound for the whole window, so it can prove a row before the close. Each query's owner keeps a standing request at every switch for such digests.
A switch tells of a key that has half of its share of the threshold and runs at twice its last window's pace, or that has a quarter of the whole threshold. Once a key's digests add up to an eighth of the threshold, the owner has all switches follow it, however little they have.
It adds each switch's largest count, and evaluates the query with no upper bounds. Live switches send their samples of packets along, and one that has counted another's packets is left out.

Each request carries a few tuples of credit, which the node renews as they are used. It does so within a twentieth of its share, and only while a third of that share is free, so digests take no reservation.

After the close, the bounds prove most other victims long before a run ends. So when a round has gone on without a slow switch, or a run has lasted for 0.4 s, its node looks at which rows are certain whatever the other switches will say.

Either way, the node stores the rows that it does not know to have an alert as a **notice**, which is a result with every key in doubt. The leading planner starts those alerts.

A notice is guarded against changes as a result is. Otherwise nothing rests on it: any node may store any number, and one that is lost only leaves the alert to the result.

### Digests

The agent can give each region of a reduce table a **step**. When an incumbent or a pinned key has counted that much under its name, the unit tells the agent of its place. The agent then reads that key and its count about every 30 ms, and sends some of these **digests** to the stream nodes that ask for them.
It reads at most 128 places in a region, with about a sixteenth of its rate in all, and raises the step when there are more. The emulator tests only one update in up to 32, so it tells later than a chip would. Slots, claimed blocks and long tables give no digests.
