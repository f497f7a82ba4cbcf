# Frames of other protocols hide a live link's drops

**Found by** `r-captures`, an independent model (`bridge_mpls_hides_drops.py`).

**It showed** on a link that drops 50 of 100 packets a window, beside 100 MPLS frames: the result was `exact` 50. Without MPLS it was degraded. A bridge above the link changed nothing.

**Cause.** `rx_dropped` also counts frames that a capture saw and the kernel did not understand, so each frame that is not IP or ARP excused one drop.
But the kernel does not always count them. Of 20 frames on a veth with a packet socket open, it counted:

| link | MPLS | MPLS with a VLAN tag | PPPoE | LLDP |
|---|---|---|---|---|
| plain | 0 | 20 | 0 | 0 |
| a bridge's port | 0 | 0 | 0 | 20 |
| with an ingress qdisc, or below a macvlan | 20 | 20 | 20 | 20 |

**What failed.** With MPLS taken as a protocol that the kernel handles, the tester's windows were degraded, as they should be. But so was every calm window of a link with tagged MPLS.
By the table, leaving out only untagged frames would do the same to every link with an ingress qdisc.

**Fix.** No drop is excused any more. The switch binds a socket that takes nothing to each other protocol, so the kernel takes those frames as handled and never counts them: see [the rule](../vouching-for-a-live-link.md).
The 5 windows of `mpls_hides_drops` are now degraded, and a calm link with tagged MPLS is still exact.

**Not tried.** Learning, for each link, protocol and tag, whether the kernel counts such frames. The answer changes whenever someone adds a qdisc or a macvlan.

**Test.** `LinkLossesOfAStack.OtherProtocolsAreNoLossAndHideNone`, which failed on all nine stacks before the fix.
