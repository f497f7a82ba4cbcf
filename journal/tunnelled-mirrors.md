# Mirrors that come in a tunnel

**The problem.** Routers send mirrors to a distant host in ERSPAN, GRE or VXLAN. A switch that read such a port counted the outer headers, so a SYN flood gave `exact` with no rows, and the only sign was a line in the switch's log.
The manual's remedy was a kernel tunnel device. That cannot count the tunnel's losses, cannot tell two ERSPAN sessions of one router apart, and does nothing for a capture.

## Unwrapping

| option | verdict |
|---|---|
| Unwrap every tunnel that is recognised. | A backbone carries its customers' GRE and VXLAN, and must count those as what they are. Anyone could then forge inner packets. |
| Unwrap whatever looks like a mirror. | The meaning of a query would change with the traffic, and an attacker could bring that about. |
| One setting, on or off. | A host's own overlay network would count beside its ERSPAN mirror. |
| A setting that names the kind. | Chosen. VXLAN needs no port, as its fixed header and an inner EtherType tell it on any. |

The frame is replaced after the capture's ports are chosen, and before every other check. So the checks for merged frames, doubled mirrors and transit see the inner packets, and the checks of a file's pieces still see its records.
Fragments are not reassembled. The first one has the headers, and [the rule for cut frames](bugs/cut-mirror-undercounts.md) gives its length.

## Counting losses

| option | verdict |
|---|---|
| Compare each number with the last one. | One session's frames can be in several rings, as the kernel deals them out by core, and a capture may be shuffled. Every such window would be degraded. |
| Compare the count with the range of numbers. | A repeat hides a loss, and a restart gives nonsense. |
| Keep runs of consecutive numbers in each lane, and sort them when the window ends. | Chosen. In order, that is one run for each session and window. |

Only whole windows are judged, because frames of different lanes overtake each other at the end of any slice. A frame that is overtaken across a window's end counts as dropped on a live interface, and is excused in a capture, which can look ahead.
A frame that a full ring drops is counted twice, by the kernel and by its number. That only loosens the upper bound. To subtract would be wrong, as the ring may have dropped frames from outside the tunnel.

Following several interleaved counters in one session was dropped: a path that doubles every frame would then pass for two counters, and be exact.

## Noticing a tunnel that is not named

| rule | verdict |
|---|---|
| Any ERSPAN frame, as the old warning had it. | One customer's session, or one forged packet, would degrade a backbone. |
| Tunnels have most of the packets. | It degrades a capture of a real GRE link, and every flood of GRE. |
| The inner traffic goes both ways. | A mirror of incoming traffic, which the manual asks for, does not. |
| At most 256 tunnels that lead one way have most of the packets. | Chosen. |

A first version judged a fresh interface by any number of packets. Six tests of filters below a link then failed, as each sends one VXLAN frame on an idle link. They were right: a stray packet is no mirror, and the first finding now takes ten.
A single reply cannot excuse a tunnel either, since a host with a tunnel device sends its own router solicitations back.

## Cost

CPU seconds in user mode to replay 2 million frames of 60 bytes through the stock queries, as the median of five alternate runs on a busy machine:

| | 0.7.0 | now |
|---|---|---|
| No tunnel, when the check parsed every frame's IP headers | 0.97 | 1.10 |
| No tunnel, with a quick test for plain TCP and UDP | 1.08 | 1.09 |
| The same frames in ERSPAN II, unwrapped | | 1.31 |

The guess that a second parse of the headers would cost 10 ns was wrong: it cost 60.

**Not seen:** a mirror that is under half of its interface's packets. A flood inside it changes that.

## Details as built in 0.8.0

### Lost frames, unnamed tunnels and cut frames

ERSPAN II numbers its frames, and ERSPAN III and GRE may. The switch follows the numbers of up to 4,096 sessions, in whatever order they come within a window. Its log gives the number of frames that were lost.

| what the switch finds | on a live interface | in a capture |
|---|---|---|
| Numbers are missing. | The frames count as [dropped](../docs/operations/live-interfaces.md#drops), so the result has upper bounds. | The windows from the frame before the gap to the one after it are degraded. |
| Numbers go back or repeat, as when the router restarts. | The window is degraded, with no upper bounds. | The same windows are degraded. |
| A frame is cut inside the tunnel's headers, or has a header that is not known. | It counts as dropped. | Its window is degraded. |

A mirror that is not unwrapped would hide every attack. So a window is degraded if over half of its IP packets are in tunnels that lead one way, and a warning names the setting to use.
This covers ERSPAN, GRE, VXLAN, Geneve, GRE in UDP, TZSP, and the mirrors of HP and Juniper. It also holds when `tunnel` names another kind.

Traffic stays exact if tunnels are its smaller part, if they carry at least one packet back for every 16, or if they have more than about 500 different senders, as a flood of GRE does.
A window of under 100 packets is judged by the whole capture, or on a live interface by the latest 100 packets. If a link really carries little but one-way tunnels, set `tunnel = "none"`.

- A forged frame that is shorter than its IP header claims cannot be told from a cut one, and counts with the claimed length. Routers do not forward such frames. The exception is a capture that has fewer than ten of them, and longer frames that are whole.
