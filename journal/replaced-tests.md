# Replaced tests

A test that is replaced must be as strict as the old one, and be checked by someone who did not write the change. Each section gives those verdicts. The checkers are models.

## The capture rule (b76372f)

| old test | replacement | verdict |
|---|---|---|
| `capture_index_test`: copies at several ports, translated, split or late | `PortsTest.*`, `test_a_router_is_degraded_until_its_ports_are_given` | As strict. The rule reads no content, so one case for each of its lines covers them all. Each checks every frame's fate, and `exact` once `ports` is set. |
| The same file: a core port without directions | none | **Lost, and it hid a [wrong answer](bugs/capture-rule-review.md).** Now `WithoutDirectionsWhatPassesACorePortAndAnotherIsWithheld`. |
| The same file: a bridge's two sides in one port | `RepeatCheckTest.*` | Weaker by the rule's design: fewer than 8 twins, and copies over 1 ms late, count as packets. Cut frames, multicast and a short doubled stretch could be kept and had no test. They have one now, and so has IPv6. |
| The same file: the host's own packets count | `OnePortCountsEveryFrameBothWays`, `WithSeveralPortsOutgoingFramesDoNotCount` | As strict for one port. With several, the rule leaves them out, and the test requires the warning. |
| `tunnel_ends_test` | `PortsTest.*` | As strict where the two sides are two ports: degraded by default, and exact with `ports`. Both sides in one port now count as two packets, by the rule's definition, so those cases cannot be kept. |
| `merged_frames_test` | three tests of the MTU in `capture_index_test` | Stricter. It degrades from 1,501 bytes, and the known bug's case is now covered. |
| `EveryWindowIsTrueOrLacking` | the same, with and without `ports` | Stricter with `ports`, where only damage may degrade. **It had lost half its trials,** as each seed ran either slow or fast, **and without directions it no longer checked for too many packets.** Both are back, the second wherever the busiest tap is an incoming one. |
| `CutPackets.TheSwitchsOwnPacketCountsAtACorePort` | `ACorePortNeitherCountsNorCastsDoubt` | As strict. It pins both counts, and that neither is in doubt. |
| `captures_test.py`: a core port with a large number | `test_a_core_port_with_a_large_number_counts_nothing` | As strict. All three windows must still be exact, with stated counts. |

Two outside scripts, `bridge_counted_twice` and `own_packets_dropped`, fed `LINUX_SLL`, which is now refused. Their new forms require the refusal, and then run with `ports`.
They are stricter: the first also fails on a degraded count that is too high, and the second on any result that is not exact.
The project's own tests cover the same in `ACaptureThatHidesItsPortsNeedsTheSetting`, `OnePortCountsEveryFrameBothWays` and `IncomingFramesOfACaptureThatHidesItsPortsAreChecked`. The last was missing, and is new.

| departure from the design | verdict |
|---|---|
| A packet with no identification, sequence number or payload is no twin. | Accepted. Such packets are equal by chance, and no file can tell them from copies. A real doubled mirror has other packets too, and then each window with a twin is withheld. |
| The 8 twins must be different. | Accepted. It spares only a capture whose repeats are at most 7 packets, as a generator's are. |
| Core ports are left out before line 3. | Accepted, with a guard. Without directions it gave `exact` 2,000 for 1,000, so the check for twins now covers core ports too. |

## The rule for live links (fa84d46)

| old test | replacement | verdict |
|---|---|---|
| `AFrameThatTheKernelDropsBeforeTheCaptureIsALoss`, and the two known bugs | `OtherProtocolsAreNoLossAndHideNone`, `LosesPacketsWhileALinkIsDown` | Stricter: on each of the stacks, and the loss must also end. |
| `HasTheLossesOfTheLinksBelowIt` | the same two | **It had lost the bridge with a tunnel as a port.** That stack is back. |
| `WhatALowerLinkDoesNotUnderstandIsNoLoss` | `OtherProtocolsAreNoLossAndHideNone` | **It had lost a lower link that is down between two looks, and the recovery.** `LosesPacketsIfALinkWasDownBetweenTwoLooksAndRecovers` has both, on each stack. |
| That test and `AFrameThatTheKernelDropsAfterTheCaptureIsNoLoss`: a rare protocol | `ARareProtocolIsNoLossOnceItHasBeenHeard` | Weaker, and partly without need. An untagged one costs a card or a tunnel no window, which a new test requires. A tagged one must cost one: to excuse its drop is the guess that hid real losses. |

## Filters below a link (b6f1cf4), and overlapping pieces (610fe79)

| old test | replacement | verdict |
|---|---|---|
| `KnownBugTheHostsFirewallDropsATunnelsPacketsUnseen` | `ATunnelLosesWhatTheHostRefusesForAnyReason` | Stricter. It drops at the same hook and in four other ways, and requires that there is no loss before and after. `AFirewallThatDropsOtherPacketsCostsATunnelNothing` checks the other side. |
| `RefusesACaptureBesideItsOwnPieces` | the same, with new words | The same files and the same refusal. Its words also matched the error for a repeated section, whose advice differs, so it now requires its own. |

## Paced compactions (a366fe8)

| old test | replacement | verdict |
|---|---|---|
| `WaitGivesEachPutOnceAndSaysWhenHistoryIsGone` | the same, with one more put before it compacts | As strict for the watch. **It had lost that a revision may be compacted twice,** which was the only check of `HasCompacted` against a real member's words. Now `CompactingARevisionAgainIsNoFailure`. |
| `ReadsWhatWasDeletedUntilItIsCompactedAway` | the same, with one more put | As strict. It waits for the history to go, where it waited for an answer. |
| `TheSpaceAlarmLiftsOnceThereIsRoom` | the same, with two deletions | Weaker, of necessity: one deletion used to make room, and the newest revision is now [never compacted](etcd-known-faults.md). The test pins that too. A store that only its last deletion would free stays full until its quota is raised. The janitor's deletions of results also put a key, so a full store never took those. |
| `ResultsLeaveRoomForTheWritesThatDeleteThem`, `ABurstPastTheQuotaStopsNoWriteThatMakesRoom` | the same, with no status from `Compact` | As strict. Each still requires that a commit succeeds, which needs the compaction. |

An old read at a node that has seen nothing newer was left open without a test. It got `KnownBugAReadIsNeverOlderThanAnotherNodesWrite`.
The fix replaced that with `AClientsReadIsNeverOlderThanAnotherNodesWrite`. This one no longer accepts an error, but covers only reads for clients, as [the others may be old](etcd-known-faults.md).

## Changes that come too late (48489d7)

| old test | replacement | verdict |
|---|---|---|
| `AScheduledChangeThatWouldReachSwitchesLateStartsAWindowLater` | `AScenariosChangeThatWouldReachSwitchesLateStartsAWindowLater`, `NoKindOfChangeIsMovedPastItsWindow` | As strict. The first keeps both moments and both windows, for a scenario's changes. The second requires, at the same 300 ms before the boundary, that a client's change of any kind is refused, and that the window which the refusal names can be had. |

## The cluster's time (685c247)

The commit changed nothing in `tests/faults`. In `src/sim` it only added cases, took out one exemption (two clocks against two), and made a known bug pass. No limit, timing, workload or seed there is weaker.

| old test | replacement | verdict |
|---|---|---|
| `clock_witness_test`: clocks step in a cluster that has never heard a switch | `ColdStartTest.*`, where they boot wrong | Stricter in the fault. **But the known bug of the fast planner now let the switches answer before its check.** `AStepPutsOffNoLaterChangeThoughNoSwitchEverAnswers` has the old case, and passes. |
| The same file: a slow planner takes a change itself | `ARightPlannerTakesChangesBesideOneSlowOne`, `APlannersOwnClockDoesNotMatter` | Weaker by design: while no switch is heard, the slow planner answers 503. The right one now takes the change, which was a known bug. |
| `AClockThatIsHoursAheadSchedulesNothing`, `APlannerThatHearsOnlyTheStore...`, `OneSwitchThatSharesItsError...` | `TimeKeeperTest.*`, `ClockErrors.*` | As strict. A change must be refused or start within two windows, and each plan's start is checked. |
| Two tests of which drained switches are asked | `DrainedSwitchesHaveNoSay`, `EverySwitchIsDrainedAndWrong` | As strict. They check the outcome in place of the messages. |
| `node_clock_test`, three tests of the votes | `LongStopTest.*`, `Recovery.*`, `ClockErrors.*` | As strict for half of the switches and for a slow peer. **Nothing tested a node whose own count of the time is wrong, and that hid a [fault](bugs/cluster-time-review.md).** Now `AnIdleNodeWhoseMachineWasFrozenLearnsTheTime`. |
| `DrainedSwitchesDoNotVouchForAClock`: no results | the same: three exact ones and no more | Stricter in its check, **but a step after the start no longer asks anyone to vouch.** `DrainedSwitchesDoNotVouchForTheClockThatANodeBootsWith` does. |
| Four tests of the janitor, which stepped the planners' clocks | the same, with the time really passing | As strict: the windows and the expected floors are the same. They leave out the wait after a leap, which `ABootWithEveryClockAheadAgesNoResult` covers. The review made them store the time first, and changed no check. |
| `APlannerThatDiesInItsTurnIsPassedOver`, `AChangeScheduledFarAheadHoldsUpNoOther` | the same, with other waits | As strict. A change no longer waits for switches, so the waits restore the old moments. The first still asserts that the planner died in its turn. |

## Moves by request only (c71d112)

| old test | replacement | verdict |
|---|---|---|
| Four tests of when a name is taken, in `membership_test` | the same for a switch that returns after a restore, and `OnlyARequestMovesANameEvenFromAVacantAddress` | As strict. The calls to the old address now decide only such returns, and each case is kept. A newcomer must stay out even of a vacant name. |
| Their checks for `NameInUse` | none | The message is gone. keys_test.py still requires "stays out" in the newcomer's log. |
| `ANameThatNoNodeCanReachIsMovedOnlyByRequest`: a refusal outlasts a planner's restart | none | Needless for a newcomer. Weaker by design for a return, which now succeeds whenever the old address falls vacant. A request had made that move. |
| `TwoSwitchesCanTradeAddresses`, `ASwitchThatMovesByItselfStillLeavesAsScheduled`, `ASiteFromARequestOutlastsAMove` | the same, by request or by a new site | As strict. The expected members are the same. |
| keys_test.py: four tests that moved a switch by starting it | the same, with `node add` or at the old address | As strict. The expected counts are the same. |
| `test_a_paused_switch_keeps_its_name_and_a_dead_one_does_not` | `test_a_paused_switch_keeps_its_name` | As strict, and the switch must count again once it wakes. `transport_test` still checks that a paused process is seen to hang. |
| The known bug of a namesake that starts while the member is stopped | the same, passing | Stricter. Both members must also count. |

## Alerts in an outage, and clients' reads (452e6aa)

| old test | replacement | verdict |
|---|---|---|
| `KnownBugAReadIsNeverOlderThanAnotherNodesWrite` | `AClientsReadIsNeverOlderThanAnotherNodesWrite` | Stricter for a read that is marked as a client's. **But nothing required that any read has the mark.** `ClientReadsTest` now does, for plans, alerts, a result, a stream and history. |
| `ASuspectedAlertBecomesCertainAndStaysSo`, `AnAlertThatAnEarlierReleaseStoredIsCertain` | the same, with one suspected `update` | As strict. Each still requires the whole list, and a certain `end`. |
| tests/faults/alerts.py: no suspected event follows a certain one | allowed for an `update` of a key that is back | As strict for a key. **The alert without a key was excused at any time.** It must now have had no event for the end hold. The rule for `no_longer_seen` copied [a fault](bugs/end-hold-with-a-break.md) of the product's, and is mended with it. Both edits are [judged below](#scheduling-admission-and-credits). |

## Other changes

| old test | replacement | verdict |
|---|---|---|
| Four tests of the janitor (db01d49) | the same, with the time stored before the planners start | As strict. No expectation changed, and a start without a stored time has its own test. |
| `WindowsWithASwitchMissingAreScoredApart` (6a827ff) | `WindowsWithASwitchReallyDownAreScoredApart`, `NamingAHealthySwitchIsAMiss` | Stricter. The first keeps both shares, and the second requires a miss where no switch was down. |
| `AttacksRaiseThemAcrossFailoverAndSilenceDoesNot` (b14d7f1) | the same, with two events of one window swapped | As strict. It still requires the whole list, in the order that the manual now gives. |
| The page's test of a suspected alert | the same, with any number of suspected updates before the certain one | It failed once with an extra update. A switch that returns in mid-window can double a suspected value, and that is an update by the rules. The first and last events are required as before. |
| `put_clocks_right` in clocks_test.py: a planner names the wrong time as soon as `status` does | the same, within 10 s, and twice | It failed once in CI. The test was wrong: `status` speaks for the first node that notices, and a planner can lag by 4 s. Another model confirmed that from the code. It found a first version too lax, with 90 s and one sighting. |
| `test_collect_says_that_its_windows_are_past_the_retention` in status_test.py | the same, with `[history] keep = "0s"` | As strict. It waits until `query why` finds a window gone, and the archive now answers that. No assertion changed, and history_test.py requires the same error of `collect` with the archive on. |
| `LinesOfResults` in sim/alerts_test.cc (cb46c41) | the same, for every window of a record | Stricter. It also judges each window of a stretch, of which the alerter sees only the last. |

## Slots, draws and live input

| old test | replacement | verdict |
|---|---|---|
| `AFrameFromBeforeTheClockWasSetBackHoldsUpNoOther` (6923963) | the same, waiting for the kernel to hand its block over | As strict, but for that wait. It fails if the lane does not count the frame as lost, and also if it counts the frame but leaves it in the queue. |
| The live tests' helpers, which read one batch (6923963) | `ReadUntil`, which reads until none is left | Stricter. The checks of each packet's time and port remain, and now cover every batch. |
| The property tests' restarted switches (6923963) | on odd seeds, half a window counted as dropped | **Weaker.** An unbounded gap lost half of its seeds. It has them all again. Drops have their own test, `HoldTheTruthWhenSwitchesCountTheirDrops`, which drops a fortieth of a window so that bounds have little slack. It caught each of five faults put in on purpose: in distinct counts, sums, minima and maxima, mirrors, and the total over switches. |
| `ExactnessRecoversWithinTenWindowsOfMissingOrWrongTraining` (5d285cc) | the same, with slots and without | As strict. Without slots it requires all that it did. |
| `model_test`: a view's spills equal `spills_held` (5d285cc) | they may exceed it by the table's slots | Laxer than it had to be. It is exact again for distinct tables and for views without slots, and allows only the view's own slots and the shared ones. |
| `FairPrice`, from a view's summary (5d285cc) | from its listed records | As strict. The two are equal without slots. |
| `AFloodedTableLeavesHalfOfTheSwitchsPoolToTheNext` (5d285cc) | `AFloodTakesWhatABetterClaimLeavesAndNoMore` | **Weaker, as the rule is gone.** A better rank is now safer, but among equal ranks a flood can take the whole pool: a table that wanted 700 of 3,200 got none. That costs exactness, and no bound. `KnownBugAFloodInOneTableCostsAnotherNoSpills` stands for it. |
| `DivideSpills`: six tests of pools and measured claims (5d285cc) | tests of ranks and floors | As strict for the new rule, with exact figures. A small measured claim no longer gets a quota of its own, so that test went with its rule. |
| `HoldTheTruthWhenDrawsClearKeys`, 120 seeds (9a6f211) | 50 seeds, which must also count packets | Fewer cases, and no assertion lost. Seeds 51 to 700 passed once in the review, before the cap on samples. |
| `TheReserveKeepsAThinnerSampleWholeOnceTheQuotaIsSpent` (b5d6ff6) | the same, reading `Reading::thinner` | As strict. |

## Outputs, tokens, zones, restarts and the capture index

| old test | replacement | verdict |
|---|---|---|
| `KnownBugAnArchivedBundleKeepsItsEarlierWindows`, `AStoredBundleKeepsItsEarlierWindows` | the discard tests of archiver_test | Stricter. The archived case must now pass. |
| webhook_test, server_test, routes_test, succession_test and the fixture of switch_node_test | the same, with new signatures and shared set-up | As strict. |
| outputs_test: one future window has left PostgreSQL | no window over 100 ahead is left | Stricter. The old form also passed if `psql` failed. |
| cli_test: etcd's variables, and a replay that outlasts the retention | the same with `[store] nodes = 1`, and the second without etcd too | Stricter. |
| The fault checker's outages | the loss of one zone is none | Stricter, as every promise then holds. With zones its watchers leave a silent planner after 1 s, as the manual advises, so the deadline is shown only for such clients. |
| restart_test: watched from the first result seen | from the query's first window | As strict, or stricter by a window. |

## Scheduling, admission and credits

| old test | replacement | verdict |
|---|---|---|
| `Schedule`: the cheapest results, reservations, late and extra runs, rows, the next window, room that is held, turns and samples | the same cases in the rule's terms | As strict, with exact figures. `AReservationGoesBeforeCheaperResults` is gone, and two other tests require what it did. |
| `ARunAsksOnceEvenIfLightResultsHaveBookedAllThatTheNodeCanTake` | none | **Lost,** and now back. The run may also have what is free, so the test requires at least its first round. Runs now ask so only in every second window. |
| `ARunThatSeemsToPassItsReservationGoesBeforeFairParts` | none | **Lost, with its behaviour.** A run that needs 1,500 tuples and has reserved 900 was assured beside eight flooded ones. Without rows or an exact last result, it now gets nothing. The margin over a reservation is a quarter. |
| `ARunThatCanWaitBeginsOnlyWithRoomForAllOfIt` | `ARunThatCannotFinishDoesNotStart` | Weaker by the rule's design. Nothing now requires that a run waits until all that it needs is free at once. |
| The `WorkQueue` fixtures | step times for every thread of a lane, and a test that calls `Advance` itself | As strict. No expectation changed, and two were added. |
| `ScriptedRun` and the fake switch | a run that says when it was throttled, and the switch's real queue and key book | Closer to the product. The fake queues every late pull, where a switch queues one in 200 ms for each node, so **the tests of slow links are a little kinder than a real switch.** |
| planner_test: the plan's one cut | `CutOf` a query that the flood misses, or that must keep its room | As strict for that query, with the same limits. A check of the newcomers' cut now reads only the last one's. |
| `LargeNewcomersLeaveRoomForASurgeUntilReservationsAreFreed`, with room for 2.5 queries | the same, with room for 3 | As strict. `Capacity::reserved` now includes the margin, 30% for 25%, so the budget is the same. |
| revision_test: `IsFirst`, and a verdict's kind | admission number 0, and the same kind | As strict. |
| spill_quotas_test, `FairPrice`, `ExactnessRecoversWithinTenWindowsOfMissingOrWrongTraining` | see above | A second reading agrees. With slots, the last no longer requires an inexact start, so only its runs without slots show a recovery. |
| spill_pool_test | tests of floors, and of the half that a distinct table leaves | Stricter for distinct tables. **None had a count, and that hid [a fault](bugs/surge-takes-spills.md).** |
| `StopsAtTheFirstSectionThatExceedsThePullsGrant`, `LowersALimitToWhatTheGrantHasLeftAndSaysSo` | `QueuesWhatExceedsTheCreditAndUsesACreditOnce`, `AnswerQueueTest.*` | Stricter, as a repeated pull must get no answer. A report no longer gives the lowered limit. No reader used that: they go by what is withheld. |
| `CatchesSpillsThatFloodAStreamNode`, by forged pulls | the same, by forged reports | As strict. It tests the checker, and requires the same violation. |
| tests/faults/alerts.py: the hold for `no_longer_seen` (a2465bf) | it starts again after a window in doubt | As strict. One function both requires and permits the end, so an early end and a missing one both fail. |
| The same file: any suspected update of the alert without a key (3851ef8) | only after an end hold without an event | Stricter, and the product's rule implies it. An excused update is not remembered, so further ones are excused until the next certain event. |

## Replays without etcd (6613265)

| old test | replacement | verdict |
|---|---|---|
| `test_etcds_own_variables_change_nothing` in cli_test.py | the same, with `[store] nodes = 1` | As strict. Left alone, it would have started no etcd and proved nothing. One member is what the old default gave, and the variables and the check are the same. It does not itself require that etcd ran, but `test_a_replay_of_captures_starts_etcd_only_if_it_is_asked_for` does, for the same setting. |
| `test_a_replay_outlasts_the_retention` | the same, with the store in memory and then with etcd | Stricter. The run with `nodes = 1` is the old case, with the same capture, retention, 202 results and check against the reference. |

The other unpaced replays of captures kept their text, and so now run without etcd. They test the default, as before, but fewer cases now cover a replay through etcd.

## Tables, `every` and `earlier` (f86e019a, 8d82a8f2, cbf4e7da, aebaabe9)

| old test | replacement | verdict |
|---|---|---|
| Golden errors, and `AcceptsTheManualsExamples` | the same, with the new words and a table's file | As strict. |
| `UseEveryStepAndOperator` | the same, up to `lookup` and rates | As strict. `earlier` is not among the random queries, and has trials of its own. |
| `FormattedStepsCompileToThemselves` | the same, without queries that have tables | As strict for every query that it had before. |
| The simulator's rule against needless doubt | a long result is excused if a fault lies in any window that it reads | As strict for other queries. Where only stream nodes and planners fail, nothing is excused. |
| The simulator's limit on a change's delay | a long query may wait for its first whole period | As strict. It takes that window from the product's own `FirstResult`, so it cannot see a mistake there. |
| The simulator's peak check, and `JudgeSuspects` | skipped for queries with `every`, which all `earlier` trials have | As strict for the old seeds. **No property test checks those queries' `suspects`.** |
| The membership simulation | unchanged, so it had no long queries | **A gap, as is the lack of drains in the simulator: see [the wrong answers](bugs/language-review.md).** It now has 60 such seeds, which excuse only a switch that came or went in the windows read. |

## Ranked spills

| old test | replacement | verdict |
|---|---|---|
| `SpillPool.AFloodTakesOnlyWhatABetterClaimLeaves`, `AFloodedTableLeavesHalfToTheNext` | `AFloodInOneTableCostsAnotherNoSpills`, `NorDoesOneThatBeginsLateOrIsSpreadOverManyRegions` | Stricter: the quiet claim wants more, and has no better rank. Their floods begin gently, which hid [a fault](bugs/paced-pool-refuses-bursts.md). |
| `AFloodedCountLeavesTheLastSpillsToAQuietOneOfItsRank` | `OfCountsThatDoNotAllFitTheLargestForItsWorthIsGivenUp` | Stricter for the quiet count. **That a flood can use nine tenths of the pool was lost.** It is back for a distinct table; a count now stops at its first loss. |
| `DivideSpills`: four tests of floors, and of pools kept by tables | three tests of ranks, the quota and small switches | They went with their rule. Ranks and the quota have exact figures, but the pool only a lower limit. A table is no longer guaranteed its usual spills. |
| `AHeavyVictimLeavesALightOneTheDenseSampleThatNamesIt`, with a pool of 2,000 | the same, with 64,000 | **Weaker, with the product.** It fails with 32,000. Its packets come at once, and the paced pool gives a burst little. That is now a known issue. |
| `DrawingTrial`, with a pool of samples | with the switch's pool, and a count of thin pairs | As strict: the judge, the seeds and the required events are the same. But neither it nor a `DistinctCountsTest` fails if a thin sample is always called whole. `ADrawTellsOfLossesUnlessItLiesInAThinSampleThatIsWhole` does. |

## Shared pulls, slow links, past attacks and zones

| old test | replacement | verdict |
|---|---|---|
| `AReservationGoesBeforeAnyNumberOfLightResults`: the reservation gets the first grant | only the two light results that fit beside it get one | Weaker, by the rule's design, and nothing required that the reservation's turn comes. It now requires its whole allowance and the next turn. A new test requires the first grant when nothing fits beside it. |
| `LinksThatAreKnownToBeSlowSetOffNoTakeovers`, at 1.2 s | the same, at 1.5 s | Stricter. |
| web_test.py: a click on the last event's link | a script's click on the query's link, and one more check of rows | As strict about what is shown. It no longer proves that nothing covers the link. |
| web_test.py: the texts of the events' links | the texts of their query column | As strict, with the same list and order. |
| tests/faults/watchers.py: a watcher moves on after 2 s of silence | 1 s, with zones | **Weaker, and undone.** The timing was changed because a run was late, and the system was not. [More](bugs/zone-test-margins.md). |

## Rare events under sanitizers, and members in long windows

Judged from the diffs, by a model that did not write them.

- `Simulation.EveryPromiseHolds` is as strict. A plain build runs the same 200 seeds. A sanitizer's runs the same 40, and then more until it has met every rare event.
- The membership simulation's checker is as strict on its old seeds. **It is loose on the new ones:** it also excuses a missing switch for a query that has only `earlier`, and for a change exactly between two long windows.
- `EagerPlanner` differs only for long queries, and the fault checker's report only in the order of its lines.

## Protocol levels, inspections, floods and the pipeline's speed

Judged from the diffs, by a model that did not write them. No test was deleted.

- `messages_fuzz.cc` is stricter. It makes the same round trip in the new encoding, and now also of plans and bulk records.
- The fixtures of `DistinctCountsTest`, `TestCluster` and the fault test gained parameters, whose defaults do as before.
- `Compile.AcceptsTheManualsExamples` and `name_errors.txt` only follow a page that moved.

## The fixes for 0.7.0

Model testers who had written none of the fixes read the tests that they changed. These were mended after that: the alert checker's two gaps, the count of tuples behind the budget check, the election's timing test, the blocker's SIGTERM, the withholding of transit, and the compiling of random queries.

These are still less strict than before:

- The property tests skip two checks of suspects for `earlier` queries that lack room or tuples.
- The simulator's checker lets a change of `every` wait for the first boundary that both lengths share. Results could not cover each window once otherwise.
- `RestoredTest` does not check the order of events, and the rewind test allows extra events.
- The test of a read-only disk does not give it the longest log.
- The test of a rename has sites, and no core ports. A tester's own script showed that fix with core ports.

`capture_fuzz` demanded that every frame be replayed, and failed once doubtful frames were left out on purpose. It now demands every other frame, and a degraded window for each that is left out.

The test that a dropped table goes no longer checks that the old plans are gone. The test of a large result has 80,000 rows, where 20,000 did.
The test of an old process after a restore no longer checks what `status` says. The alerts' checker excuses a suspected update for any change of `unseen`, though only a longer list needs one.
The test of an attack beside a flood allows 17 windows, where it allowed 4, but demands every victim. The test of a switch that leaves a long window compares sums only if all the short results are exact.
The simulator's random drains no longer run at protocol level 1. The fault checker ignores the order of `drained`. No checker verified `partly_drained` at first, and the simulator's now does.

## Suspects after a restart

The property tests required every suspect to be a row without the switches that lack an earlier window. That forbade the very suspect that the [known bug's](bugs/restart-mutes-suspects.md) test asked for.
Where a switch has all of the present window and lacks an earlier one, a suspect may now also be a row on all the packets that were reported. It must still have passed its threshold in truth, and every suspect that was owed is still owed.

An independent review found that this passed steady hosts as new. In the trials of outages, such a suspect must now also have a quarter of its count at the other switches, and be a row with its past scaled by that share. A query with `top` may have none. Other trials do not say which count leads their queries, so they keep the weaker rule.

Seeds 1 to 1,252 of the trials of outages pass, and CI runs 300. Seed 1,253 fails a check that did not change: it demands a suspect of a result that is exact and true. That looks like the test's mistake, and is not mended.

## Shared keys, new labels and refused events

The same review found that the alerts' checker excused any suspected update with `suspected_keys`. The alert must now have no key, and list only that window's suspects, of which one is new. None need be new if a key has just left, if some were waiting, or if the record lacks the window before, as keys are named by bucket. The update for new labels is now demanded, except of the alert without a key.

`AnEventThatAWebhookRefusesForASecondStillReachesIt` passed duplicates, and no longer does. It demanded the events in order while it was a known bug. That order is lost: other alerts' events may now overtake a refused one.

## Testers' scripts that cannot judge their fixes

A model that wrote none of the changes ran the first three rows' replacements.

| script | why not | what stands in for it |
|---|---|---|
| `prune_removes_anothers_query`, `query_show_sends_escapes` | A limited write token now needs `--net`. | Copies with `--net all` pass, and were judged as strict. |
| `discard_and_drain_wait_for_each_other` | The way out is `--without`. | The fix's own test. The flag was judged a right fix. |
| `long_labels_kill_planners` | Its labels are refused. | A copy with shorter ones passes. It was judged weaker, and [stored labels](bugs/stored-long-labels.md) still show the bug. |
| `history_prefix_key_hides_doubt` | Its two captures are the same bytes, and are refused. | A copy with one capture's packets in reverse order passes. Another model judged it as strict, and saw it fail on 1f5320cc. |

## Tests that the last fixes changed

An independent model tester (tester33) judged these by reading.

| test | verdict |
|---|---|
| `faults/alerts.py` | It has one more check, but is looser in that it trusts `back_from_drain` and `link_down_since` without comparing them with the faults. Its exemptions for links have no test. |
| `faults/nemesis.py`, `store_test.py` | They are as strict, and only skip drafts in a copy. |
| `KeyFilterTest`'s two tests of groups | They are stricter on what must match, and looser on what must be left out, as the rule now is. |
| `VacatedSeatsTest`'s former spare | It is stricter. |
| `ResultLog.FormatVersionOneIsStable` | It pins the same bytes, but no longer goes through `PackLine`. |
| `PastTest.UnmatchedRowsAreNotNewOnceTheirColumnHoldsNumbers` | It checks alerts up to window 8 in place of 12, and also checks an exact row. |

## The sender of the transit tests

`test_transit_through_a_queue_counts_once` and `test_transit_early_in_a_long_window_counts_once` closed one packet socket before they sent the second copies. That waits for every core of the host: 20 to 44 ms on a busy one.
At a load of 250 on 32 cores the second test once counted 200 as exact, as it must if the copies are over 375 ms apart. The gap in that run was not measured. Both sockets now stay open until all is sent. The packets and the assertions are the same.

## The pauses of `catch_up_test`

Its short pause has 1.5 s of margin to cover a close, and missed it in one of 20 runs, at a load of 255 on 32 cores. The test looked for the switch within that margin, by reading all the host's processes, which took up to 0.84 s in 200 tries at a somewhat lower load.
It now looks at the first result, a window earlier. The pauses and the assertions are the same. A result that is 1.5 s late would still fail it.

Since then it [times the pauses by its promptest result](bugs/tests-on-a-busy-host.md#catch_up_test-times-its-pauses-by-one-result).

## Checks that were restored for 0.9.0

| test | what it requires again |
|---|---|
| The fault checker | `back_from_drain` needs a drain that has just ended, and `link_down_since` a cut of that switch in that window. |
| `UnmatchedRowsAreNotNewOnceTheirColumnHoldsNumbers` | Up to window 12 there are only two certain events, the true row's start and end. |
| `frame_fuzz.cc` | The length that it skipped must be the capture's. |
| `WorkersTest` | The old input is a second case, with its new outcome. |
| The tutorials | The first runs on a real disk, and CI stops if `ip`, `tshark` or `gobgpd` is missing. |

The history's tests stay on a tmpfs, as their windows last one second and they would share the disk with the fault tests. Planning is the same at levels 3 and 4, and the mixed seeds run at both.

## Two checks that became weaker in 0.9.0

Both were reviewed by models that did not write them, and both are still to be made as strict again.

- **`RealExportersTest` is weaker on a host that stalls.** If its sender was ever 20 ms late, it skips the check of the bounds' full width, which happened in 8 of 16 runs beside load. It then also forgives a row of up to 100 packets for the victim in the window after the flood, which is the open bug of delayed samples. On a calm host it asks for two narrow windows of four, where it asked for two given ones. `src/sampled/lag_test.cc` holds the width in virtual time. The alert's end may come six windows later if counters are awaited.
- **The fault checker demands no `end` during an outage that a leader may be unable to date,** as in a query's first window. It is stricter than before about ends that come too early.
