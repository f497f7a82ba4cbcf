# Transit between two live switches counted twice, in exact results

**Found by** a model that read the manual of 1f5320cc.

**How it showed.** 100 packets that passed two live switches gave an `exact` count of 200, as `[core_ports]` is empty by default.

**Cause.** Captures are compared before they are replayed. Nothing compared what live switches read.

**Fix.** Each live switch keeps the 128 packets of a window whose secret hashes are lowest, and sends eight bytes for each with its first report to a stream node. `stream::Recounts` compares them. A switch that has six packets just after another is left out of a second run, which gives the rows and bounds. The first run, with all switches, gives the suspects.

**Test.** `test_transit_by_an_unlisted_core_port_is_marked_and_counts_once` on real processes, which replaces the test that was expected to fail. `RecountsTest`, and `QueryRunTest.ASwitchThatCountsPacketsAgainGivesOnlySuspects`.

| option | why not |
|---|---|
| Only warn | The result would still say `exact`. |
| Treat the later switch as down | If no core port is listed anywhere, every switch is some other's later one, and nothing would alert. |
| Put all keys in doubt | No alert would be certain. |
| Sample by destination | One forged twin for each destination would be cheap. By packet, a sender needs a twentieth of two switches' traffic. |
| Match the two ends of a link by their MAC addresses | Bridged traffic shows the same pairs without any transit. |

**A new tester broke the first form in four ways.**

| what happened | what changed | test |
|---|---|---|
| On a short budget, the second run took all tuples, and a victim at the marked switch had no name. | The run with all switches goes first. | `ASwitchThatCountsPacketsAgainIsAskedBeforeTheOthersAreAskedAnew` |
| A drained or removed twin had the switch in service marked. | A switch that is out of service takes no sample. | `ASwitchThatIsOutOfServiceTakesNoSample` |
| A pulse of 0.2 s with random identifications passed for transit. | Most delays between two switches must agree within 10 ms. | `NorIsAShortPulseOfOne` |
| A node that had not pulled the window gave an exact double, for `previous` or `every`. | Nodes tell the switch of a finding, and it tells the others. | `AFindingReachesOtherNodesThroughItsSwitch` |

**Cost.** A live switch hashes each packet once more, and sends each stream node about 1 kB a window, which counts as part of one report. A sender who can put the same packets into two switches at once, as a twentieth of their traffic, has one named as missing. Those are the same bytes as transit. Whoever has a switch's key can read the hash's secret, and needs only six such packets.

**Since replaced.** This form missed a share under a twentieth. [Evidence that adds up by port](../live-copies.md) finds a hundredth, without reporting every packet.
