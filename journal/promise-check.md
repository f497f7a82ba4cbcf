# An independent check of the promises

Someone who wrote none of 0.5.0 listed its promises, read its new code and changed tests, and recorded it under faults.
[promises.md](../tests/faults/promises.md) has each promise with its check. No limit, timing, workload or seed of a fault test
or of the simulator was changed. **The checked commit is 3c95fe5.** It differs from df37932 only by the fix of (2).

## Runs

Every run is here. Each is `python3 -m faults ...` or `simulate`, pinned to cores on a shared machine of 32.
`full`, `crowded` and `twins` had eight cores, and the other fault tests four.

| run | df37932 | 3c95fe5 |
|---|---|---|
| `run short` | Passed. | Passed. |
| `run short --members --clocks` | Passed. | Passed. |
| `interfaces` | Passed. | Passed. |
| `run crowded --seed 1` | Passed. | Not run. |
| `run full --members --clocks --seed 711` | **Failed.** `exactness_lost`, 3 in a burst against 0.1 (4). | Passed. The fix has no bearing on (4), so this does not clear it. |
| `twins` | **Failed.** `starved`: 49 fewer of 3,856 exact, where 38 are allowed, and four single queries (3). | **Failed.** `starved`: three single queries (3). The total, 38 fewer, was just allowed. |
| `simulate --seeds 10000` | **Failed** on 6 seeds: 9752 (2), 9738 (5), 2604, 7251, 8067 (6) and 4864 (7). | **Failed** on the same seeds but 9752. |

No run with real processes had a wrong, missing, doubled, reordered or late result, a lost query, or a node over its share.

## Findings

| | what is wrong | state |
|---|---|---|
| 1 | A view keeps its id when a plan takes away its table's skip entries. A switch that missed that plan still skipped, and the reader ignored its report of that. So a short distinct count could be called `exact`. Found by reading. | Fixed by 5058e8b, with a test. |
| 2 | A part of a top list raised an uncertain row's lower bound to its floor. If the list reached under the floor, a true row lay outside its bounds. It needed no fault. Found by one seed in 10,000, after a reading had missed it. | Fixed by 3c95fe5, with a test. |
| 3 | Beside greedy newcomers, queries that the surge hits are `throttled` more. `carpet_bombing_24` lost 5 and 7 of its 12 windows, and some `many_source_ddos` queries named almost no rows. All running queries together kept 94% and 97% of their rows. Those that the surge misses stayed exact. | Open. See [fallbacks](fallbacks.md#the-twins-still-differ). |
| 4 | All three losses were in the one burst that was judged, in the surge, while etcd's leader was cut off. The control has one of them in the same window, and the other two queries' in half of the windows around it. So the record does not show whether the burst cost anything. | Open. |
| 5 | A planner's clock stood 5 h ahead for 0.09 s. A change was put off by 100 windows, and so were all after it. The likely cause is that `Scheduler::InTime` times planning by the wall clock. | Open. |
| 6 | A stream node's death in a surge degraded a light result. | Open, and [not promised](../docs/reference/results.md#4-the-budget-holds-and-running-queries-are-not-starved). |
| 7 | A surge degraded one result of a query that it misses. | Open; the cause is not known. |
| 8 | A switch that missed a plan does not know a newcomer's view. Parts that share the newcomer's reads take in that answer, and name the switch as missing, though it has their tables. Found by reading, and not reproduced. | Open. It degrades, and is never wrong. |

Reading found nothing else in shared reads, pin bitmaps, slices or resumed fetches.

## The tests that changed since f09177d

The fault test and the simulator's checkers, faults and seeds are unchanged. The others only gained checks or new names, except these:

| test | verdict |
|---|---|
| Three bounds on delay in `stream_node_test.cc` | They were 2.8 s and 3.3 s while the deadlines had come down. Now 2.7 s and 2.95 s. |
| `ModelTest`'s check of meters | It skipped tables with bitmaps altogether. Their lower bound is restored; the upper one does not apply. |
| `APartThatHoldsAllOfATopListIsAskedForMore`, replaced | Its successor tries six guesses. Stricter, but no test had a floor with uncertain rows: see (2). |
| `AMissingPartIsUnknownAndARepeatedOneCountsOnce` | A half of the slices no longer holds exactly half of the keys. It counts them, and is as strict. |
| Three admission tests in `planner_test.cc` | They follow the new policy. One now counts a query with a fallback as whole, which is looser; a new test covers the quarter. |
| `TakesTimeToReadRegisters` | The rate went from 45 to 36 bytes a second, as only the asked totals are read. The assertions are unchanged. |
| The fault test's check beside the surge | Unchanged, but it leaves out `coarse` queries, and more are now admitted so. |

## The check of 0.4.0

It added `--members`, `--clocks`, `twins` and `interfaces`. On 1e8aad9, `short`, `interfaces` and `crowded` passed, after 12 failed runs on earlier commits.
`full` last failed on fb6a874, where two results named healthy switches. `twins` last failed on 379de65, with 8,052 rows of 20,954.
This file's history has each run, and that round's review of the tests.
