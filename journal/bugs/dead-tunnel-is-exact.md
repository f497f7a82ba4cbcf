# A dead tunnel gave exact results, and cleared the alert

**Found by** an independent model tester (oncall, who saw the known issue end a flood's alert).

**How it showed.** When a mirror's tunnel failed, results were `exact` without its traffic.

**Cause.** A loss showed only in the number of a later frame, and VXLAN has no numbers.

**Fix.** `SilentTunnels` follows each session in 32 parts of a window. One that had 50 frames in each of three windows is missing once it has been silent for twice its longest recent pause and six parts, or for a whole window. It counts as a link that is down. An empty file remembers it across restarts, and the operator dismisses it by deleting that.

**Cost.** A session that is ended on purpose degrades results until it is dismissed, and so does anyone who can send to the interface for three windows. The window of the failure stays exact if its silence is within that allowance.

**A wrong first form** took a restart for the dismissal. A crash would then have dismissed every dead tunnel.

**Still open** in captures: `KnownBugABusyTunnelThatEndsBeforeTheCaptureIsMissed`.

**Test.** `NamedTunnelTest`.
