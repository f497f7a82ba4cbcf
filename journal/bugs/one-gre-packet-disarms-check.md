# One GRE packet disarmed the check for a wrong `tunnel`

**Found by** an independent model tester (oncall).

**How it showed.** A plain mirror that was read with `tunnel` set gave empty `exact` results, once it had carried one GRE packet.

**Cause.** The check asked only whether any frame had ever been unwrapped.

**Fix.** Each window is in doubt if most of its packets are outside the tunnel and for another unicast MAC address than the interface's. Likewise a window with 50 ERSPAN packets for the interface's own address, if `tunnel` does not name them, whatever their share.

**Cost.** A tunnel's interface that also carries more traffic for virtual machines than the tunnel brings is degraded.

**Still open** in captures, which do not tell the host's address, and only warn: `KnownBugOneTunnelledPacketHidesNoPlainMirror`.

**Test.** `NamedTunnelTest.APlainMirrorIsInDoubt…` and `MirrorWatch.AnUnnamedMirrorForTheHostIsInDoubtAmongAnyTraffic`.
