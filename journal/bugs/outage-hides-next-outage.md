# A tunnel's outage was exact after another, a restart or a deleted file

**Found by** an independent model tester (taps).

**How it showed.** A window that lacked 90% of a busy VXLAN mirror was `exact` if the tunnel had had a short outage before, or the switch had restarted. If a healthy tunnel's file had been deleted with another's, its later death was `exact` for good.

**Cause.** The first outage was learnt as the tunnel's usual pause. After a restart that pause began as a whole window, and took minutes to fade. A deleted file was not made again.

**Fix.** A pause that degrades a window is learnt only if three windows in a row have one. After a restart, three busy windows give the usual pause. A tunnel that still sends gets its file again.

**Cost.** A busy tunnel that pauses for long now and then degrades each such window. The switch looks for each busy tunnel's file in every window.

**Test.** `NamedTunnelTest`'s `AnOutageIsNoUsualPauseUntilItComesInEachWindow`, `ItsPausesAreKnownAgainSoonAfterARestart` and `OneThatStillSendsIsNotDismissed`.
