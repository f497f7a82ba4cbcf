# A slow switch was named when a stream node was cut off

**Found by** the simulator, and shown on real processes by the independent model tester `ledger` (`known_takeover_names_slow_switch`). A design review by a model listed the further paths below.

**It showed** with one switch up to 2.2 s late in every window, and a node cut off from some switches in every third. Of 1,020 results, 18 to 30 named a switch.

| cause | fix | test |
|---|---|---|
| A node's own cut counted as the switch's silence or stall. | It needs [a witness](../witnesses-for-blame.md). | `TestimonyTest.ANodesOwnShortCutIsNotChargedToTheOneSwitchThatItAsked`, `ASwitchThatPausesIsNotNamedByANodeThatHadLostIt` |
| An owner that heard nobody named everybody, if its peers waited for most switches too. | A peer that hears any of them makes it wait. | `AnOwnerThatIsCutOffDoesNotOvertakePeersThatAwaitMostSwitches` |
| The takeover came at 3.0 s, and met the next window's pause. | A node yields 0.2 s after a peer has heard the switch. | the tester's script |
| A throttled successor overtook a live owner. | It waits for the deadline. | `AThrottledSuccessorLeavesTheCommitToAnOwnerThatIsAlive` |
| Peers were not asked about a drained switch that `previous` reads, or for up to 6 s after a cut between nodes. | They are, and a peer's ping ends the pause between pings. | `TakeoverSeeds.NameNoHealthySwitch` |
| A helper's disproved accusation was committed after two divisions. A stall in a later window was held against a run. | Both paths are deleted. | none of their own |
| A busy node took its own backlog for the switch's lag. | That now needs a witness too. Reports still carry no time of arrival, so nodes that are all as busy confirm each other. | none |

The tests of the short cut, of the owner that is cut off and of the throttled successor **also pass without the fix**, so they only guard the behaviour. Seeds 2200949 and 3100832 do fail without it. No test shows the gain of waiting for the deadline.

With nine clusters and other tests on five cores, the script named a switch in 31 results, and under half were exact. With two cores for it, all 1,020 were exact.

**A wrong guess** was that the script showed only the first two causes. With those mended it still named a switch in 3 windows, and the new log showed the third.

**Costs** are in the page on the rule, and so are the seeds that still fail.
