# When a live switch may say `exact`

**The problem.** A live switch took a window as whole unless it found a loss that it could not explain away. Three model testers' scripts each sent 100 packets a window, and got a wrong `exact` in 5 of 5 windows:
50 [beside MPLS](bugs/other-protocols-hide-drops.md), 50 [on a tunnel without `dev`](bugs/stacked-interface-losses.md), and 0 [behind an XDP program](bugs/xdp-drops-unseen.md). Length and CRC errors were not read at all.

**The rule.** The burden is now the other way round. A window is exact only if every link on the frames' way is known, stayed up, had no XDP program, and counted no loss. All 15 windows are now degraded.
A kind of link that the code does not list is unknown, so a new kind starts on the safe side.

## Making `rx_dropped` mean loss

The kernel also counts there a frame that a capture has seen and no protocol wants. A packet socket that is bound to the protocol, with a filter that takes nothing, stops that.
These are the counts for 20 frames on a veth with a capture open, on Linux 7.3, without such a socket and then with one:

| link | MPLS | tagged MPLS | PPPoE | LLDP | two tags | too long, a real loss |
|---|---|---|---|---|---|---|
| plain | 0, 0 | 20, 0 | 0, 0 | 0, 0 | 20, 0 | 20, 20 |
| a bridge's port | 0, 0 | 20, 0 | 0, 0 | 20, 0 | 20, 0 | 20, 20 |
| with an ingress qdisc | 20, 0 | 20, 0 | 20, 0 | 20, 0 | 20, 0 | 20, 20 |
| below a macvlan, both links summed | 20, 0 | 40, 0 | 20, 0 | 20, 0 | 40, 0 | 20, 20 |

It needs only `CAP_NET_RAW`. The count of other protocols in the ring and the reading of `softnet_stat` are gone.

- **There is no socket for all protocols.** One for `ETH_P_ALL` is a capture, and does not count as wanting the frame. So a listener on each link hears new protocols, and a rare one may cost a degraded window.
- **One claim serves the namespace.** Claims for each link would be 1,600 sockets for a bridge of 200 ports. The price is that other links' `rx_dropped` loses those frames too.
- **A wrong guess: that idle sockets are free.** Closing one waits for the kernel's readers, 29 ms on a busy machine, and a switch closes them all when it opens its interface again. The first list had 14 protocols, and now has 8.
- **The listener is not the ring,** though the ring sees the same frames. So the ring knows nothing of losses below it, and can be split or replaced. The listener costs each frame a filter of two comparisons or so, which was not measured.
  It also gets an error when its link is taken down. That showed a further hole: a lower tunnel has no carrier, so nothing showed that it had gone down and up between two looks.

## A tunnel that names no link

| option | verdict |
|---|---|
| Refuse it. | Safe, but the operator loses lower bounds and alerts, even on a host where nothing is wrong. |
| Follow the route to the other end. | Packets need not arrive by the route that leaves, and a mirror's tunnel often has no other end. |
| Watch every link that is up. | With the carrying link taken down, the result would be `exact` 0. |
| Watch every link. | Chosen. A spare link degrades it, and the log then says to set `dev` or `lower_links`. |

A link in another namespace cannot be asked for, or listened on, with `CAP_NET_RAW` alone, so it is unknown. Geneve and WireGuard are unknown too, as this kernel has neither, and so nothing showed that it would say when their socket is in another namespace.
VXLAN is the only tunnel that was run. The other kinds, bonds and VLANs are tested only by made-up replies.

Between the lower link and a tunnel lies the IP stack. A fragment with no room and a wrong UDP checksum were both lost unseen, so the namespace's counters for those now count too.

## Cost

The switch process with no traffic and 1 s windows, in percent of a core. Each figure is one run of 4 s on a busy machine.

| interface | 0.6.0 | now |
|---|---|---|
| a veth | 1.8 | 1.7 |
| a tunnel without `dev`, among four links | 2.2 | 4.1 |
| a bridge of 200 ports | 32.5 | 33.5 |

## What it does not cover

What is lost before the host, and a driver that hides its drops or counts them late.
Forcing a driver's counters up to date with `ETHTOOL_GSTATS` might mend the last, but needs a real card to try.
[The host's own filters](bugs/filters-below-an-interface.md) below a tunnel or a bridge were on this list, until the switch compared the frames at each link with those below it.

## Details as built in c54366f8

### What a link must get

The host's filters act after a capture on a card, but before one on a link that lies on that card. So the switch counts the frames that come for such a link on the links below, and compares that with what it got.
A firewall that drops only other traffic costs nothing.

| link | the frames that come for it |
|---|---|
| a bridge, bond or team | all at its ports, except at a bond's backup, and except those to the link's own protocols, such as LLDP |
| a VLAN | those with its tag |
| a macvlan | those to its address, or to a group |
| VXLAN | those with its UDP port and its network identifier |
| GRE, ERSPAN or IP-in-IP | those of its IP protocol, from its `remote` address if it has one |
| any other, such as an ipvlan or a VRF | unknown, so no window is exact until `lower_links` is set |

Frames that fit but are for someone else degrade the window too, as with two ERSPAN sessions from one router. `lower_links = []` turns the comparison off.

### Other protocols

Linux also adds to `rx_dropped` each frame that it has no use for, such as MPLS on a host that does not route it, though the capture has seen that frame.
To stop this, the switch *claims* each such protocol: it binds a socket to it that takes nothing. While the switch runs, those frames
are not counted as dropped on any link of its namespace.

MPLS, PPPoE, stacked VLAN tags, LLC, LLDP, LACP and keepalives are claimed from the start. Any other protocol is claimed when it is first heard, which may cost one degraded window.
After 64 claims, the frames of further protocols count as losses.

## Details as built in 0.8.0

### Signs of loss, and of transit

| the log says | what happened | what to do |
|---|---|---|
| has been down | The link had no carrier, however briefly. A spare port of a bridge or bond counts too. | Mend the link, or take it out of the bridge. |
| has an XDP program | Such a program can drop frames without any count of them. | Detach it, or mirror the traffic to another interface. |
| has dropped frames, or got damaged ones | One of the link's error counters rose, or a veth's other end could not hand a frame over. | See `ip -s -s link show NAME`. Length errors often mean that the MTU is too small. |
| has dropped IP fragments, or UDP with a wrong checksum | The host dropped packets that may have belonged to the tunnel that you read. | See `nstat -a`. Raise the MTU, so that the tunnel's packets arrive whole. |
| has not got just the frames that came for it | The [counts](../docs/operations/live-interfaces.md#what-a-link-must-get) at a link and below it differ. A firewall, a `tc` filter, full connection tracking or a blocked port may be the cause. | Let the frames through, or read the card itself. If some came by another link, list it under `lower_links`. |
| its traffic is outgoing | The interface sent at least eight frames of other hosts for each that it received. A port of a bridge or bond is not checked. | Use a veth pair, as above. |
| most packets are in a tunnel; the tunnel has lost frames | See [mirrors in a tunnel](../docs/operations/mirrors.md#mirrors-in-a-tunnel). | Set `tunnel`, or mend the tunnel's path. |
| is new below it; is no longer below it | A port was added or removed. | Nothing. |
| may get frames by any link; are unknown | The switch cannot tell [which links lie below](../docs/operations/live-interfaces.md#the-links-below-an-interface). | Set the tunnel's `dev`, or `lower_links`. |

Without numbers, the interfaces count from 0. A switch refuses two names of one link, and a link together with one [below it](../docs/operations/live-interfaces.md#the-links-below-an-interface), as packets would count twice. It also refuses a link that another switch of its host reads in one of those ways.

To catch a port that you have left out, each switch reports a sample of 128 packets in each window, and the stream nodes compare those. A query with `every` also gets a sample of its whole long window.

If six of a switch's sampled packets have passed another shortly before, results name it as missing, and `status` names both. Its packets then count only in `suspects`, so rows are lower bounds and attacks still raise alerts.
That is likely once a twentieth of the busier switch's packets pass both. If their delay varies by over 10 ms, a short burst or a long window's sample takes 14 packets, and each sampled packet that came twice to one switch takes four more, as a flood has equal packets by chance. Only TCP packets, and others with an IPv4 identification, are compared.
