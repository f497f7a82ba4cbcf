# Faults in tables, `every` and `earlier`, found by a second reader

**Method.** The code was read for places that assume a result in every window. A short Python program then worked out the answers of 29 forms of query on random captures, with nested prefixes,
empty cells, gaps and periods of 3 to 90 s, and compared them with those of `run`. It shares no code with the reference evaluator.

## Wrong answers (fixed)

**A `left lookup` dropped packets that lack its key.** `packets | left lookup t on ip.dst | reduce n = count() by id` left IPv6 packets out of the row for 0, and was `exact`.
The split took every expression to be absent if an argument is, and so had the switch test for the key. The reference was right. The random queries had not reached the case.
Now such a lookup asks nothing of a packet. If nothing else in the query ensures the key, its packets are mirrored. Two tables, for packets with the key and without, would be cheaper.
Test: `Split.ALeftLookupGivesItsZerosToPacketsThatLackItsKey`.

**`earlier` read rows that were counted under a replaced plan.** An owner that is cut off from the store runs on under the plan that it has. If a switch is drained, undrained, added or removed meanwhile,
its results cannot commit, but their rows stayed in its memory. It used them once it was back: a sum over the past was an exact 45 where the truth was 41.
The code assumed that any run's bounds hold the truth, which is so only under the right plan. Now a node's own rows carry their plan until one of its commits proves that, and are read from the store if it was replaced.
Dropping the rows of every result that another node committed would also do, but costs a read after each lost race.
Test: `LongWindowsTest.AnOwnerThatMissedAPlanForgetsTheRowsThatItKeptMeanwhile`.

## Needless doubt

**A race in unpaced replays (fixed).** About one run in ten had results that named every switch as missing. The plan that gives a long table more room was published two windows ahead,
but a replay's switches may be four ahead of its planners. The start now comes from `Calendar::FirstOpen`. Test: `SchedulerTest.AReplayRenewsNoLongTableInAWindowThatSwitchesMayHaveBegun`.

**A sum over 35 minutes or more has no lower bound if a switch is missing (open).** At the assumed 68 billion packets a second, the missing switch could make it wrap around.
So a key over its threshold is a suspect, and not a row. The cure is to assume that no sum of a field passes 2⁶³ in one window, which changes a promise.
Test: `LongWindowsTest.KnownBugAnHoursBytesHaveALowerBoundThoughASwitchWasDown`.

## False reports (fixed)

| what | cause | test |
|---|---|---|
| `status` failed with "Results are overdue", and `query why` found no result, for most of each period that is longer than the retention. | The cursor is deleted with the last result. | `test_a_result_that_is_past_the_retention_is_not_overdue` |
| A switch that had restarted up to an hour ago was reported as missing now. | The long result names it. It now counts only if no shorter query runs. | `ResultBoard.ASwitchThatOnlyALongWindowLacksIsNotMissingNow` |
| An event's `start` and `since`, and Alertmanager's `startsAt`, were 3 s before the close, so `since` plus `duration_seconds` lay in the future. | They came from the window's number. | `AlertRulesTest.TheTimesOfALongQuerysEventsAreTheStartsOfItsWindows` |
| A long query's alert ran on through the hours that a replay skips, and a short gap before a period's last window ended it. | Gaps were found by a result's last window. | `AlerterTest.TheLongWindowsThatAReplaySkipsCountAsAbsence` |

## What held

- Ten queries that use the new words as names give the same output as under 0.6.0, apart from one hint in an error.
- After a backup and a restore in mid-period, the long result and those of `earlier` named every switch, and then were exact again.
- Counting by route, bands and rates matched the Python program in every run.
- After the fixes, 60 runs of eight queries were exact in every result and matched it. So did 50 runs of ten lookups on keys that some packets lack, against the reference.
- A wrong guess: a long table seemed unable to grow unless a short query runs, as the planner acts when usage comes in. `LongWindowsTest.ATableGrowsThoughNoShortQueryRuns` passes with no change, as idle stream nodes report too.
