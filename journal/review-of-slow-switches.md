# Review of changed tests, slow switches and early alerts

By a reviewer who wrote none of the code. It covers `bc351c08..519d9800` for tests, and `51243532..519d9800` for protocol levels.
It is from reading alone: nothing was built or run.

## Changed tests

No existing seed was changed, and no numeric limit in a fault test was raised. Tests that were only added are left out.
The last column says whether the change's author had named it for review.

### Weaker

| test | change | how it is weaker | what restores it | named |
|---|---|---|---|---|
| The simulator's mixed seeds (`Mix` in `src/sim/simulation.cc`) | Level 2 became the build's level, 3. | The other seeds run at level 1, so no random campaign runs at level 2. That is the level of every cluster during the upgrade from 0.7.0, and it now has paths of its own: no notices, routes by class, no kept drains, no yielding. | Run the existing mixed seeds at level 2 as well, or a fixed part of them. | no |
| `StreamNodeTest.WrongOrDeadSwitchesStillLeaveResultsOnTime`, `StreamNodeTest.PartsAreNotRunAgainForASwitchThatFailsAfterItsFirstAnswers`, `WitnessesTest.PreviousNamesRemovedSwitchesThatAreOffWithoutDelay` | They set `switch_wait` to 2 s. Their limits of 3 s stay. | They no longer test the default. `slow_switch_test.cc` has no wrong clock, no case with all switches dead, no divided query and no removed switch. The default leaves only 0.1 s between the wait and the deadline. | Run each at both waits. At the default, require the same results by the deadline of 3.5 s, and count the runs of parts. | yes |
| Ordinary end-to-end tests (`tests/alone`) | Their files are on a private tmpfs. | A sync costs nothing there, so their timing is easier and they no longer meet a real disk. The fault, peak, store and store-link tests and the C++ tests keep the disk. No assertion changed. | Mark the history tests and one tutorial `disk=True`. | no |
| `PlannerTest`, `TestCluster` | Level 1 became the build's level. | Every assertion stays, and they now test what a new cluster runs. But planning below level 3 is left to the few tests that set a level, and to the simulator at level 1. | Run the tests of bands and tables at level 2 too. | yes |
| `frame_fuzz.cc` | It skips `frame.len` if a mirror has cut the frame and the snap length also cut its IP header. | Slightly: there, a length that is not marked as cut may differ from the whole frame's. The parser cannot know of the mirror's cut. | Require the length to equal the capture's `length` in that case, in place of skipping it. | no |
| `FirstAlertTest`, `AttackTutorialTest` | They are skipped without `ip`, `gobgpd` or `tshark`. | A missing tool was a failure. CI installs them, so it loses nothing today. | Let CI fail if they are skipped. | no |

### The product's promise changed, and the test follows it

| test | change | judgement | named |
|---|---|---|---|
| `StreamNodeTest.ASlowSwitchIsAwaitedAndADeadOneOnlyOnce` | It sets `switch_wait` to 2 s. | As strict for that setting. `SlowSwitchTest.ADeadOneIsAwaitedOnceAndNamedBeforeTheDeadline` and `LateByTest` cover the default, whose limits are 3.5 s for 2.6 s, and 0.5 s for 0.3 s in the next window. The journal states that cost. | yes |
| `WorkersTest.ACellEndsWithOneIncumbentAndEveryPacket` | The second key has seven batches for three, and `rest` is five batches for one. | Every count is still exact, and all packets are accounted for. But the old input would now leave the lighter key seated, as workers' copies are no longer merged. That is the rule of a single worker. Keep the old input as a second case, with its new outcome. | yes |
| `ParseFrame.AFrameThatCannotBeReadMayHoldAnyPacket` | `frame.len` is cut for a frame that ends in its IP header. | As strict: each case has one expected value, and the new one is the safer. | yes |
| `scenarios/small-ops.toml` | The budget is 200,000 for 40,000. | Five times easier, as ordered. No test depends on it. Its figures cannot be compared with earlier ones. | yes |

### As strict, or stricter

| test | change | why | named |
|---|---|---|---|
| Six `PastTest` cases, two `Seat` cases, `ReportsItsLatestLinkToFailFromLevel2On`, `ComesWithASampleOfAllItsWindowsUnlessTheNodeHasThat` | Levels moved up by one. | Their features moved to level 3, and the assertions stay. The link test's name is now wrong. No test shows that long samples are withheld at level 2. | yes |
| `tests/property/run_trial.cc` | The cap on reads grows by 100 for each idle copy. | Existing trials have no idle copies, so their cap is 100,000 as before. Their dice are the same. | yes |
| `rights_test.cc` | Two more routes, and a longer wait in the setup. | The wait lets a window's timeline become final. No assertion changed. | yes |
| `SkipsAheadAfterALongPause`, now `CatchesUpAfterAPauseOfTwoWindows` | `CPUPC` became `CCCCC`. | Stricter. `States` checks that a complete window has every packet, and a new test keeps the skip after a longer pause. | yes |
| `ALiveSwitchThatIsAWindowBehindCountsWhatItDrops`, and the known bug of two windows | Replaced by `ALiveSwitchCountsWhatItDropsAndVouchesForTheNextWindow`. | Stricter: a longer pause, an equality for a lower bound, and a known bug that must now pass. | yes |
| `RecoversFromAClockHoursBehind`, `KnowsNothingUntilItHasAPlan` | More windows are complete. | Stricter, by the same check in `States`. | no |
| `SpillPool.KnownBugNorDoesOneThatBeginsEarlyInTheWindow` | It takes the worst of three starts. | The bug still shows, and its fix must now pass three cases. | yes |
| Other `SpillPool` tests | Their helper takes a number of workers. | The default is one, as before. | yes |
| `tests/faults/alerts.py`, `checker.py` | An early event stands for a row that its result leaves in doubt. | Runs without early events are judged as before. An early event must agree with its result, be its window's only one, and be true. For a query without a truth, or a window that spans two networks, only the first two are checked. | yes |
| Tests' cores | Two for four. The live, fast-replay and rig tests keep four. | No deadline is longer, so they are no easier. Races among more than two threads are a little less likely to show. | yes |
| `make test`, `.ci/run`, `.ci/test`, `.ci/fuzz` | `make test` leaves out the tests on the wall clock. Fuzzers run under CTest. | CI still runs every label, and each fuzzer for 30 s. | no |
| ThreadSanitizer | It is linked with LLVM's runtime. | The same code and tests. The journal reports that a planted race is found. | no |
| `.ci/tidy` | Checkouts share its record. | It is still keyed by the command and by the content of every file read. | no |
| The simulator's checkers and faults | Early alerts are checked, and seeds from 3,000,000 have slow switches. | Stricter. Earlier seeds draw the same dice, and the timings that the checkers read are unchanged. | no |
| `src/stream/test_rig.h` | Seal delays, held links and pins. | All are off by default. | no |
| `src/reference/check.cc` | It scores complete results and customers. | Only additions. | no |
| `packaging/released.proto`, `tests/next_release.cc`, `Upgrade`, `LongLabelsTest` | The schema of 0.7.0, level 4 for the next release, one more store and one more level. | Stricter. The schema only gained fields, and has none of level 3. | no |
| `GivesThePacketsThatItAlwaysHas` | It runs for every instruction set. | Stricter, with the same digest. | no |
| `ArchiveDisk.LeavesTheStoreItsQuotaAndRoomToStart` | One more argument. | The same expectations, and a new test for the new case. | no |
| `schedule_test.py`, `tokens_test.py`, `local_cluster.py` | New fields, a new route, and better messages. | The same patience and assertions. | no |
| Tests in `api`, `archive`, `control`, `delivery`, `deploy`, `fetch`, `node`, `query`, `reference`, the rig, and `spill_quotas_test.cc` | Renamed types, members and paths. | Mechanical. | no |

## Wrong answers

### A certain early alert can be false, if its query measures the frame's length or the hop limit

`SelectsByPlace` (`src/stream/notifier.cc:29-35`) looks at a table's `match`, `keys`, `elements` and `carried`, but not at its `measures`.
`sum`, `min` and `max` of `frame.len`, `ip.ttl`, `ipv6.hlim`, `vlan.id` and `in_port` become measures (`src/split/pushdown.cc:36, 51`).

1. Live switch A is the entry, and B counts the same packets in transit, as its port is not under `[core_ports]`. The link between them adds a VLAN tag.
2. The query is `reduce b = sum(frame.len) by ip.dst | filter b > 1_000_000`. A key has 15,000 frames of 64 bytes. That is 960,000 bytes at A, and 1,020,000 at B.
3. A is slow, and B has not yet been found to recount. B's sample alone shows nothing.
4. `DependsOnPlace` is false, so a notice has the key, and a certain alert starts.
5. A answers, B is found to recount, and the result has no such row.

`min(ip.ttl)` under a threshold does the same with no tag. No stock query has these measures. The reviewer is sure of the omission, and fairly sure of the sequence.

**Fix.** Also test `ChangesOnTheWay(measure.operand.field)` for each measure whose fold is not `kCount`. A count's unused operand defaults to `frame.len`, so it must be left out.

### A second pass may take an answer that it did not ask for (not confirmed)

`TwoPassRun::Absorb` (`src/fetch/second_pass.cc:67-71`) routes an answer by `asked_by_second_`, which describes the latest round that was built.

1. A heavy run shares its reads and has a second pass. It goes on without switch S, and the first pass's question to S stays open.
2. It overhears another run's answer from S, which now lets the second pass ask S (line 78).
3. The second pass builds a round on the worker's thread, and sets `asked_by_second_[S]`.
4. The old question is answered meanwhile, before `Job::Ask` replaces it. `Job::Absorb` (`src/stream/job.cc:265`) queues the answer behind the build, and the second pass takes it.

The code's own comment says that such an answer may rest on others which the second pass has missed. Its suspects could then be incomplete, or its bounds wrong beside a switch that recounts.
The order of events is possible by the code. The reviewer did not trace it to a wrong result, and the window is narrow.

**Fix.** Drop a switch's open question when an answer of that switch is overheard, or let the question carry its asker.

### Checked, with nothing found

- A switch that has not answered is missing or unread, and never empty. One that stalls after an answer keeps that answer's bounds.
- A question is delivered once. A replaced question's answer is dropped, and pieces of a pull that was taken for lost are not joined to its successor's.
- A notice assumes nothing about missing switches and other parts. It has the plan guard, and a plan is refused for its window.
- A second notice, or one that follows its result, starts no second alert, also after a change of the leading planner.

## Protocol levels

Every new field of a message or a plan is written only from level 3: `long_samples`, `has_long_samples`, `link_down_since`, `seals`, both forms of the timeline report, `requested_from`, `former_text`, `yields` and `direct_routes`.
So are notices, early events, the phase `early`, kept rows with drains, and blocks with long labels.

These are not tied to the level. By its source, 0.7.0 fails on none of the stored ones.

| what | what 0.7.0 does |
|---|---|
| A result's `drained_earlier` and `back_from_drain`; a receipt's `asker`; a refused event's `revision` and `window` | It ignores them. |
| Short results are now compressed. | It reads either form. |
| The output cursor `postgresql-events` | It ignores the cursor. While it leads, it writes no such events and does not hold retention for them. |
| An output's `replaced` notes are now `id@revision`. | It does not recognise them. If a URL is replaced again while it leads, it may post refused events a second time. |
| A segment's markers of damaged records | It reads them as empty blocks, and so shows the gap without a warning. |
| The keys `switch_wait` and `tunnel` | They are written only if set. If an operator sets one during the upgrade, a node of 0.7.0 refuses the file when it starts. |

## What was done

| finding | outcome |
|---|---|
| The false early alert | Fixed as proposed. `EarlyAlerts.OnLiveSwitchesWaitIfItMattersWhereAPacketEntered` failed before that. |
| The second pass | An answer that arrives while a round is being built is now only overheard, so the second pass asks again. There is no test of that order of events. |
| Mixed seeds at level 2 | `Mixed.SoTheyDoAtTheLevelOfTheLastRelease` runs them. |
| The three tests with a short wait | Each now also runs with the default, and the proposed limit of 3.5 s. The divided query takes 3.54 s, so that case is marked as a known bug. We did not trace it. |
| The link test's name | Mended. |
| The tmpfs, planning at level 2, the fuzzer's skipped length, the skipped tutorials, and the workers' old input | Open. They are as weak as the tables above say. |
