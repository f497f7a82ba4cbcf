# The host's own filters drop frames below a live tunnel or bridge unseen

**Found** while listing what [the rule for live links](../vouching-for-a-live-link.md) does not cover. It is open.

**It shows** with a switch on a VXLAN interface, and an nftables rule that drops 50 of the tunnel's 100 packets a window: the result is `exact` 50, in 3 of 3 windows.
By the kernel's order of steps, a `tc` filter on a lower link, a bridge's filter and a full table of tracked connections do the same. Those were not run.
A switch that reads a card or a veth is not affected, as its capture comes before them all.

**Cause.** Those filters run after the lower link has counted a frame as received, and no counter of any link has what they drop.

**Options, none of them built.**

| option | why not |
|---|---|
| Degrade while the host has a filter, as for XDP. | Listing netfilter's hooks needs `CAP_NET_ADMIN`, and a switch has only `CAP_NET_RAW`. Any host with a firewall would be degraded for good. |
| Read the ingress qdisc's count of drops. | It covers neither netfilter nor redirects. |
| Count the tunnel's packets on the lower link, and compare with the tunnel's own count. | The two cannot be read at one instant. In one order the packets between the readings hide a small loss, and in the other they look like one. It also needs a filter for each kind of tunnel, and for fragments. |
| Read only cards, and unwrap tunnels in the switch. | This would close it, but is a new feature: queries see only the outer header today. |

**Test.** `LinkLosses.KnownBugTheHostsFirewallDropsATunnelsPacketsUnseen`.
