# An XDP program dropped a live link's packets, and the result was `exact`

**Found by** an independent model tester (`xdp_drops_exact`).

**It showed** with a program that returns `XDP_DROP` on the switch's veth: `exact` 0 for 100, in 5 of 5 windows.

**Cause.** XDP runs before packet sockets, and the link's common counters do not have its verdicts.

**Fix.** The reply that gives a link's counters also says whether a program is attached (`IFLA_XDP`). While any link on the frames' way has one, windows are degraded. This is part of [one rule](../vouching-for-a-live-link.md).

**Cost.** A program that passes everything degrades them too. Some drivers count XDP's verdicts for `ethtool -S`, but each under its own names, and a program can also redirect or rewrite a frame.
A program that comes and goes between two looks is missed.

**Test.** `LinkLossesOfAStack.LosesPacketsWhileALinkHasAnXdpProgram`, which failed on all nine stacks before the fix.
