# Seven faults in the cluster's time

**Found by** a model that had not written [the design](../cluster-time.md), from its code. Each test below failed first.

| fault | cause | fix | test |
|---|---|---|---|
| `set-time --discard` deleted true results, when it ran on a host as slow as the switches. `status` had suggested it. | It asked only the lower median of the switches that answered, drained ones too. So one switch could be enough. | To delete, over half of all undrained switches must agree, and most stream nodes and planners that answer. | `test_a_few_slow_clocks_discard_nothing` |
| After the repair, an alert of the past had a `start` and no `end`. | The `end` was dated in the future, and was deleted after the alert's state had gone. | Events are deleted a page at a time, and such an `end` first opens its alert again. | `PastAlertTest.EndsAgainIfItsEndWasDiscarded` |
| An alert stayed open after the repair had ended its query. | The alerter awaited a result after the alert's `since`, which lay in the future. | It awaits one after the latest event. | `AnAlertOfTheFutureEndsWithItsQueryAndNoSooner` |
| If the repair was interrupted once it had set the time, no results came and `status` no longer asked for it. | It compared only clocks with the cluster's time. | Planners compare the settled mark too. | `StatusAsksAgainIfTheRepairEndedOnceItHadSetTheTime` |
| A planner that had booted an hour ahead with the switches dated a change an hour ahead, beside two right planners. | It took an outage of the store for a sign that no planner writes the time. | Only time in which the store works counts. | `AnOutageOfTheStoreIsNoSignThatThePlannersAreGone` |
| A stream node whose machine was frozen while it had no query never ran a later one on time. | Only pulls bring the time, and it had no reason to pull. | A step of the host's clock makes it ask until most switches have answered. | `AnIdleNodeWhoseMachineWasFrozenLearnsTheTime` |
| A first boot after an upgrade, with every clock ahead, deleted all results. | With no stored time, no leap was recorded. | The cluster's start stands in for it. | `AFirstBootWithEveryClockAheadAgesNoResult` |

## Options that were not taken

- Keeping the future's events would need no reopening. But a scan goes by window, so a reader would get a future `start` after its true `end`.
- Starting the wait for planners anew after every slow read is simpler. But with a store that is always slow, a cold start would never end.

## A key that began another alert

A key has one alert at a time. So if it had begun another in the future, the first could not be opened again, and the log lacked its `end`.
The query's state now keeps that `end`, with its reason, and it is the query's next event. `PastAlertTest.EndsAgainThoughItsKeyHasALaterAlert` failed before.

- Letting the first alert take the later one's place would only move the fault: a receiver that had the later `start` would never get its `end`.
- Writing the `end` into the log during the repair needs a key of its own. Every window from the present on may still get events, and readers have passed the earlier ones.

## What held

On real processes with two switches: `up` on a cluster that 0.6.0 had stopped, and on one at `--speed 10`. Each took a change at once, had a result for every window, and lost none to a needless `set-time --discard`.
With three switches, a cluster that had booted 2 h ahead and then again with right clocks asked for the repair, and an alert whose query was removed in the future then had one `end`.
Drift of steady clocks was read, not tested: `ClusterClock` follows it as it follows any majority.
