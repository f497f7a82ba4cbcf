# An independent check of the promises

A model that wrote none of the code listed the promises again, and recorded the system under faults.
[promises.md](../tests/faults/promises.md) has each promise with its check, and says [which parts the faults reach](../tests/faults/promises.md#what-the-faults-reach).
**The checked commit is 54cd9bac.** No run had a lost result or a wrong answer among those compared. **`twins` and the added run failed,** both on results that were marked degraded.

## Runs

Every run is here, and none was repeated. `full` and `twins` are unchanged. Each was pinned to cores of its own, on a machine of 32 whose median load was 1.75 a core.

| run | cores | verdict |
|---|---|---|
| `run full --members --clocks --seed 711` | 16 | Passed. |
| `twins` | 8 | **Failed** as `starved`, on two queries. |
| A trial of the added run, on `ample`, with seed 601 and three faults, built from 90837627 | 1 | **Failed** as `wrong_alert`, 201 times, through a mistake in the new check. |
| The added run, on `full`'s traffic, with seed 712 | 8 | **Failed** as `needlessly_degraded`, on five results in the surge. |

`full` had 24 kills, 12 pauses, 24 cuts, 10 clock errors and 48 changes of members in 240 windows. Four kills ended with an old disk, and two with an empty one.
Of its 28,979 results, 28,634 were compared with the truth and 24,672 were exact. Outside outages, the delay was 2.62 s at p99 and 4.08 s at most.
No node took over 4,774 of its 5,000 tuples a second. 23 alerts began as suspected.

That pass has limits. The results named only 199,857 of 385,979 true rows, and bounded the rest. 93 windows were near a switch fault and 31 in outages, where degraded results are excused.
Bursts lost exactness in 2 of 17 strained results, against 14 of 658 in the control, which the check allows.

## The twins still differ

Beside the greedy newcomers, `heavy_hitters_bytes_9` was degraded 9 times, and never in the twin; three are allowed. `many_source_ddos_7` named 278 rows, against its twin's 905; half are required.
So **"running queries are never starved" did not hold for these two**. The cause was not sought. The check of 0.5.0 failed in the same way.

The totals were close. Of 4,000 results, 16 were exact only alone and 6 only beside the newcomers, and the running queries named 34,933 rows against 35,434.
All 468 results of queries that the surge misses were exact. None of the crowded cluster's 12,461 results was wrong, missing or late.

## The added run

No test checks a record in which a table is edited, and a stream node killed, in the middle of a long window. `long_windows_test.py` does both,
but checks only the long results' windows, versions and customers' names, and not their counts.

So a script, which is not in the repository, added seven queries to `full`'s clients and their changes, with a surge of 40 windows. Four look up tables of 324 and 10,224 prefixes, five have windows of 12 or 30 s, and one uses `earlier`.
Twelve times, it replaced both tables and then broke a node. It killed one of these queries' stream nodes five times, paused one and cut one off. It killed one switch and cut off one.
The leading planner returned once with an empty archive and once with an old one, and etcd's leader with an empty disk. The store kept only 30 s, and at the end each planner was asked for the whole history.

Each edit's boundary and its fault fell inside the same 12 s window. The seven queries' results all came once, in order, with the right version and within 3.19 s.
All 331 that were compared were right or within their bounds, and 264 were exact. The first five results of the query with `earlier` were not compared.
Each planner's history held all 14,244 results of the run, as they were delivered. The other queries had no missing or late result and no wrong alert, but their rows and their loss of exactness were not judged.

The script also required four queries with few keys to stay exact while no switch failed. Five of their results were `throttled`, all in the surge: four sums by customer, and one of the query with `earlier`.
The manual allows that for queries that a surge hits, so this check is stricter than the promise. It was left as written.
A count of every host's packets over 12 s, with looked-up thresholds, was degraded in all its 28 results, and named 2,081 of 8,589 rows. Of the 55 versions admitted, 22 were `coarse`.

Two things went wrong in the check itself:

- It first held a long query's alerts for two of its own windows. The manual's hold is 6 s, which is one such window. With that mended, the trial's same record passed.
- `reference` was given all 13 versions of the four queries with tables. It had not finished after ten minutes on eight cores, and was stopped.
  The same record was then checked on one core, in under three minutes: `reference` gave plain counts, and the script did the lookups itself.

## The check of 0.5.0

Someone who wrote none of 0.5.0 listed its promises, read its new code and changed tests, and recorded it under faults.
[promises.md](../tests/faults/promises.md) has each promise with its check. No limit, timing, workload or seed of a fault test
or of the simulator was changed. **The checked commit is 3c95fe5.** It differs from df37932 only by the fix of (2).

### Runs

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

### Findings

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

### The tests that changed since f09177d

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
