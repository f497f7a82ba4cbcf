# Any number of alerts

## The problem

The leader parsed, copied, judged, packed and stored every open alert in every window, because an alert's peak and last values move with each row.
That was about 14 µs and 20 stored bytes for each, so a million needed 14 s of CPU in a window of 3 s. The least is to read each row's text once, which we reckon at 0.2 µs.
A leader that was slow, but not stuck, also kept the lead for good.

## What is stored

| option | outcome |
|---|---|
| A second record with only the courses | It still writes every alert in every window, and seven readers and writers of the state would need it. Not built. |
| A base and deltas | It follows churn too, but each of those seven must merge them. Not built. |
| Store only with events, and judge the windows since then again | A restore can give the stored alerts an `end` to send, which would then land in a window that readers have passed. |
| The same, but a new leader takes only the courses from that second judging | Chosen. It can make no event, and the stored form is that of 0.7.0. |

A state is stored at once if anything but courses changed. Otherwise it is stored once in `open alerts / 5,000 + 1` windows, and at least once a minute. So a cluster with few alerts works as before.
The unsaved windows are in `alerts/backlog`, from protocol level 3 on, and the janitor keeps their results.

## What is judged

- **Steady rows** are read from the result's text, without a JSON tree. A row is steady if its alert is certain and at rest, and no value has doubled. The other rows take the usual way, and a test compares both ways on random histories.
- A state is written without a JSON tree too.
- A turn takes all of a query's waiting results, up to 1 MB, and a job takes many queries' turns. That is what lets alerts catch up after an outage.
- Other queries' results go into a transaction first, and pages are read during a commit. Before, a backlog that was never empty could keep both waiting.
- A new leader unpacks its smallest states first, and the others off the event loop.

These were not measured apart.

## A slow leader

A follower used to ask only whether the alerts' cursor had been written. It now compares the cursor with the results.
It takes the lead if the cursor has lagged by two windows for 5 s, and has not gained half a window in each. The backlog has the same rule with 60 s, as a surge makes that long under any leader. Both waits double with each leader that fails.

## Measured

All are single runs on the wall clock, on a host that was busy with builds.

`alerts_bench` floods 1,000 queries of 1,000 rows over ten windows, on real etcd and three cores that it shared with compilers. It times another query's alert, whose result is committed last in each window.
It does not check the flooded queries' events; the unit tests do.

| run | the other query's alert | the flooded queries' alerts |
|---|---|---|
| One planner | At most 0.21 s while the million started, and 0.01 to 0.02 s after that. | Up to five windows behind, and level four windows after the last had started. |
| Two planners, with about half of the cores' time | At most 0.64 s. When the leader stopped, one took 4.3 s, of which 3 s are the wait for its beats. | They fell 27 windows behind, and did not catch up. |
| The same with [fewer copies for the ledger](trials/ledger-rest.patch), at a load average of 110 on 32 cores | Over a second in 3 of 20 windows, and 2.1 s at most. Around the leader's stop, 6.2 and 3.1 s. | 23 windows behind. The load hid any gain, so the patch is not in. |

After the first takeovers, the other query's alerts stayed over 1.8 s late. One window's results were more than the 32 MB that a planner kept in memory, so a reader that had gone to the store could not get back.
A planner now keeps five windows of small results, up to 256 MB.

With whole clusters on two cores, before steady rows were added:

| case | outcome |
|---|---|
| 120,000 open alerts | Another query's alerts took 6.2, 5.6 and 3.9 s while those started, and 0.6 to 1.5 s after that. |
| A leader that runs for 3 ms in 100 | It lost the lead. One window's alerts took 8.1 s, and from the third after it they took 0.2 to 0.4 s. |

## Still open

- One start or end stores its query's whole state, which is about 20 kB for a thousand alerts. Deltas are the next step.
- Suspected and grouped alerts, and queries with `every` or a `switch` key, have no steady rows.
- Starting a million alerts, and taking them over, need more than a core for some windows. The catching up after an outage was tested in virtual time only.
- Every planner's ledger reads all states in each second that has an event, and `/v1/alerts`, the metrics and Alertmanager unpack them all.

## Details as built in 0.8.0

### The alerts without a key

The alert that keys past the limit share has these fields:

| field | meaning |
|---|---|
| `keys`, `suspected_keys` | The rows and suspects that have joined the alert, and perhaps some that were named before. Each window with a new one causes an `update`. |
| `more_keys` | How many did not fit in the event's 80 kB of keys. The next windows name those that are still there, and the window's result has them all. |
| `shared_by` | Up to 32 prefixes or values that cover all of the alert's keys. Alertmanager and `/v1/alerts` have only this. |

Values that grow past 400 kB for one query are not updated. Peaks have 400 kB more, and an alert whose `peak` does not fit has a null one.

The cluster has no such limit. While over 5,000 alerts are open, an alert's `last_window`, `peak` and latest values in `/v1/alerts` and Alertmanager can be up to a minute old. Events are never affected.

An attack on a key in `unseen` may have no other alert yet. The list reads like the `keys` of [`affected`](../docs/reference/results.md#a-result) entries, and is widened until it has at most 32.
The alert gets an `update` when a key outside the list falls into doubt, and ends as `no_longer_suspected`. Keys that are `refining`, or in doubt only for a missing switch, do not raise it, unless some were left out of the suspects for lack of a threshold.

Such a query names its keys in turns, so a suspected alert stays open for up to 100 windows that may have passed over its key.
