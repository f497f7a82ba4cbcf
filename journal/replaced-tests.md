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
