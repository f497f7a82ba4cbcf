# `node restart` lost the long window in which a switch came into service

**Found by** an independent model tester of the newest code.

**How it showed.** A switch was started and undrained inside a long window, and then restarted without `--now`. The command did not wait, and the long result had 199,772 of its 376,142 packets, marked as degraded.

**Cause.** The handover called a period whole only if the process had run since its first window. Since [long tables leave out drained windows](failover-doubles-long-window.md), it is whole from the first window in service.

**Fix.** `SwitchNode::FirstCounted` gives that window, for the handover and for the packets that cross into it.

**Test.** `LateHandoverTest.WaitsForAPeriodWhoseOnlyLossCameWhileTheSwitchWasOutOfService`.
