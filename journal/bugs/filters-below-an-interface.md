# The host's own filters dropped frames below a live tunnel or bridge unseen

**Found** while listing what [the rule for live links](../vouching-for-a-live-link.md) did not cover.

**It showed** with a switch on a VXLAN interface, and an nftables rule that drops 50 of the tunnel's 100 packets a window: the result was `exact` 50, in 3 of 3 windows.
The same happened below a bridge and a macvlan, and when the host had lost the tunnel's address or had an IPsec policy that blocks.
A switch that reads a card or a veth was not affected, as its capture comes before all those.

**Cause.** Those steps run after the lower link has counted a frame as received, and no counter of any link has what they drop.

## Options

| option | verdict |
|---|---|
| Degrade while the host has a filter, as for XDP. | Listing netfilter's hooks needs `CAP_NET_ADMIN`, and a switch has only `CAP_NET_RAW`. Any host with a firewall would be degraded for good. And it is a list of known causes, which would have missed the lost address. |
| Read the ingress qdisc's count of drops. | It covers neither netfilter nor redirects. |
| Balance the IP stack's counters. | They mix the tunnel's packets with all others, so a firewall that drops a scan would degrade the window. They say nothing of bridges. |
| Vouch for no stacked link without a declaration. | The answer would still be wrong after the declaration, and every clean tunnel would need one. |
| Read only cards, and unwrap tunnels in the switch. | A new feature: queries see only the outer header. |
| Count a link's frames on the links below, and compare with what it got. | Chosen. It needs no list of causes. |

**A wrong guess** had ruled out the last one: that it cannot work, as the two counts cannot be read at one instant. They need not be. If the upper one is read first, the difference is the frames lost so far plus those on their way, and never less.
So one reading that equals the last look's proves that nothing was lost, and a reading that is higher can be tried again. A look takes up to 240 readings in about 5 ms, and a clean one usually 8.

Each count is a packet socket with a filter and the smallest buffer, which is never read: the kernel counts the frames that find it full too. The counts must be equal, so a filter that is too narrow degrades as well as one that is too wide.
Frames are counted on the lowest link where they can be told, because a bridge that is not promiscuous rightly passes up only some of its frames.

## Measured

A live switch on VXLAN over a veth, with 1 s windows, and the sender and the whole cluster on three busy cores. The firewall drops one more packet in each window.

| packets a second | dropped | before | now |
|---|---|---|---|
| 100,000 | none | 8 of 8 exact | 8 of 8 exact |
| 100,000 | one | 7 of 8 wrongly exact | 8 of 8 degraded |
| about 300,000, all that the sender could | one | 8 of 8 wrongly exact | 8 of 8 degraded |
| about 300,000 | none | 6 of 8, and 8 of 8 exact | 5 of 8, 8 of 8 and 6 of 8 exact |

In a run of 32 windows at 200,000 to 370,000 packets a second with no drop, the comparison raised no doubt. Four were degraded with no link at fault, as when the switch's own ring overflows.

## What is left

- After a loss, the least of 240 readings is taken for the frames lost so far. If some were on their way in all of them, it is too high by that many, and as many later losses could hide behind it. Otherwise the next look that finds the host idle lowers it, and degrades its window.
- A host whose receive path is never idle for an instant is degraded, though it may have lost nothing.
- GRE keys and ERSPAN sessions are not told apart, so two tunnels from one address degrade each other.
- This kernel has bridges, macvlans and VXLAN. The filters for VLANs, bonds, GRE and IP-in-IP were run by the kernel on made-up frames, but never beside a real link of that kind.

**Tests.** `LinkLossesOfAStack.WhatAFilterDropsBelowTheInterfaceIsALoss`, `LinkLosses.ATunnelLosesWhatTheHostRefusesForAnyReason`, `LinkLosses.FramesOnTheirWayAreNoLossAndHideNone` and `FramePattern.*`.
