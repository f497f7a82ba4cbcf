# An independent check of the promises

The stream node was rewritten for 0.4.0, and members became changeable. Someone who wrote none of that listed the
promises, recorded those that no test under load covered, and read the tests that had changed.
[promises.md](../tests/faults/promises.md) has each promise with its check. No limit, seed or workload of an existing
form was changed, and the limits of the new forms were set before their first run.

## Runs

Every run is here. Each is `python3 -m faults ...`, pinned to cores and at high priority, on a shared machine of 32 cores.
`full`, `crowded` and `twins` had eight cores; the others had three or four.

| commit | run | verdict |
|---|---|---|
| 379de65 | `run crowded --seed 1` | **Failed.** `needlessly_degraded`, 15 results of a canary (1); `exactness_lost`, 5 in a burst against 0.9 (2). |
| 379de65 | `run short --members --clocks` | **Failed.** `starved`, 23 of 32 exact (3). |
| 379de65 | `run short` | **Failed.** `starved`, 41 of 60 (3); `needlessly_degraded`, 2 (1). |
| 379de65 | `interfaces` | **Failed.** `needlessly_degraded` in the first window (4). |
| 379de65 | `twins` | **Failed.** `starved`: 75 fewer of 3,815 exact, and 8,052 rows of 20,954 (5); `needlessly_degraded`, 7 (1). |
| 379de65 | `simulate --seeds 200` | **Failed.** Seed 97: a pause degrades a light result. |
| f68aea8 | `twins --sample 5` | **Failed.** `starved`: 87 fewer of 3,979 exact, and 13,558 rows of 25,366 (5); `exactness_lost`. |
| fb6a874 | `simulate --seeds 200` | Passed. |
| fb6a874 | `run short` | **Failed.** `starved`, 46 of 50 (3). |
| fb6a874 | `interfaces` | **Failed** (4). |
| fb6a874 | `run full --members --clocks --seed 611` | **Failed.** `needlessly_degraded`, 2 of 29,319 results (6, 7). It had 70 faults and 48 changes of members. |
| fb6a874 | `run crowded --seed 1` | **Failed.** `needlessly_degraded`, 1 of 12,461 (7). |
| fe17b9b | `run crowded --seed 1` | **Failed.** `needlessly_degraded`, 1 of 12,899 (6). Its control ran partly on busy cores. |
| 1e8aad9 | `run short` | Passed. |
| 1e8aad9 | `run short --members --clocks` | Passed. |
| 1e8aad9 | `interfaces` | Passed. |
| 1e8aad9 | `run crowded --seed 1` | Passed, on its one run. It is now in `faults_test.py`, where (7) may yet fail it. |

No run had a wrong, missing, doubled, reordered or late result, a lost query, or a node over its share.
`full` and `twins` were not repeated on 1e8aad9.

| | cause, as far as the records show | state |
|---|---|---|
| 1 | A query `by switch` booked 1,206 tuples at each switch for one row, so it asked two switches in each round. | Fixed by fb6a874. |
| 2 | With the budget 90% reserved, light queries were throttled in bursts and failovers. | Not seen since fb6a874. |
| 3 | A query that reads mirrors was throttled beside heavy ones that could not finish. | Not seen on 1e8aad9. |
| 4 | A switch did not empty its capture ring before its first window, and the drops marked that window. | Fixed by e20fef1. |
| 5 | Newcomers take the spare registers and the budget that running queries would use in a surge. One query was also `refining` in 13 calm windows. | Open. Admission has since been lowered from 90% to 70%. |
| 6 | A stream node that was cut from the switches at the close gave a result that named all 20. | 1e8aad9 is meant to fix it. |
| 7 | A switch failed just after the close, and a heavy result that came at about 5 s named healthy switches too. | [Fixed](failures-in-a-surge.md) in 0.5.0. |

Also, on fb6a874 one heavy query was `throttled` in 9 of `full`'s 50 calm windows, with a single key left in doubt. No check fails on that.

## What was added

| gap | now | choice |
|---|---|---|
| Members changed only in the simulator and in a calm cluster. | `--members` | The truth for a removed switch comes from the reference with that switch's port marked as a core port. Comparing only the canaries would have been cheaper, and left a third of the windows unchecked. |
| Nothing compared running queries with and without greedy ones. | `twins` | Two live clusters. An unpaced control has other timing, so its differences would need excusing. |
| Clocks were wrong only in the simulator. | `--clocks` | A preloaded library of 30 lines. libfaketime rereads its offset once a second or at every call, and the checks need a step to be placed within 0.25 s. |
| Live interfaces had only unit tests. | `interfaces` | Packets carry their window's number, so the count is checked across boundaries without a capture. |

Backup, the loss of a store's host, health, webhooks and retention are still tested only without load.

## The tests that changed since f68aea8

| test | verdict |
|---|---|
| `sim/eager_run.h`, removed | No loss. Without it 200 seeds answer 1,300 parts, and two more bugs are planted. The simulator's checkers and faults are unchanged. |
| `ACoarseQueryThatCannotFinishSpendsLittle` | Its successor allowed twice the reservation, and counted rows without matching keys. Both are tightened. |
| `PlannerTest`'s check of each plan | It had lost the caps on standing reservations and on one query's. Restored. |
| `Succession` | Deleted with its file, though the class stayed. Restored, with gaps in the ids. |
| `ReportsTooLargeToSendAreAskedForInPieces` | Its reports had shrunk from 100,000 tuples to 40,000. Restored. |
| `QueriesThatCrowdOneNodeMoveToOthers` | Its bound on delay is restored. Its first window is no longer required to be exact. |
| `ABriskReplayCommitsEveryWindowInFewTransactions`, removed | A real loss of speed: 200 windows now take 399 transactions, where under 20 were required. |
| `PingsWhileAReplaysClockStandsStillFitInTheShare`, removed | A replay's clock no longer stands still while pings arrive. The paced test of pings remains. |
| `AGluttonGetsThePoolButNotAReservation` | 2.6 s became 2.8 s, as the deadline moved from 2.5 s to 2.7 s. The margin is the same. |
| `share_out_test.cc`, 11 tests | Went with the code. The five of `Schedule` cover less; the node's tests of gluttons are unchanged. |
| `ChangesNothingIfAQueryWouldBeLost` | The behaviour changed on purpose, and five tests require the text, version and reason to be kept. As strict. |
| The two cut files in `DamageNamesTheFileAndThePlace` | They are now read up to the cut, and tests require the note and the degraded windows. As strict. |
| `tools/check_captures.py` | Looser by need: it passes `switch_missing` after a warning of loss, in any window. Rows are still compared with the truth. |
| `Split.CountsABagOnlyOfFieldsThatAreCertainlyThere` | The old query no longer needs a bag, and the new one does. As strict. |
| `ChooseStartersTest` | Moved to `etcd_recovery_test.cc`, and stricter. |
| `peak_test.py` | It reads a ninth window's worth, as results of two windows may interleave. It still requires all eight of each query, in order, and checks the extra ones too. As strict. |
| `HoldExactlyWhatTheFeedGives` | It ignores a file's mark of a cut DNS message only where no DNS field is cut, so no query can tell the packets apart. As strict. |
| `SendsNothingToAnotherUserOnAPeersPort` | The impostor could accept as root, which is rightly trusted. Both assertions are unchanged. As strict. |
| `web_test.py`, history after a restart | Waiting for a background read is fair. But it had come to add up all queries' results, so with two queries it would have passed with no history. It counts one query again. |
| `bench_test.py` | The delivery row is left out of an unpaced run, where it said "no data". No loss. It never required the row of wrong results to be 0, and now does. |
| `fast_replay_test.py`, new | It would have waited half an hour on the hang that it is for, and passed wrong rows. It now has a time limit, and compares with the reference. |
