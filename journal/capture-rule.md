# What a capture counts

**Problem.** A router's capture shows a packet several times. Up to 0.6.0, about 2,500 lines guessed from the frames' bytes and times which ones were copies.
The guessing failed in three ways:

| capture | true | 0.6.0 |
|---|---|---|
| both sides of an encrypted tunnel, packets of one length | 100 | `exact` 200 |
| TCP segments that offload merged in pairs | 100 | `exact` 50 |
| a reflection flood by two routers, with no copy at all | 15,000 | 14,596, every window degraded |
| 15.6 million headers of both directions of one link | | 316 s against 10.7 s one way; 2 of 320 results exact |

Each fix had added a rule, and each rule a new fault: see the entries in bugs/ that point here. The cause is that the same bytes can be a copy or a second packet.
No rule on content can be right.

## Options

| option | verdict |
|---|---|
| More rules on content | Rejected, as above. |
| Count every frame, as tshark and Zeek do | Silently doubles every router's capture. |
| Drop equal headers within some time, as Arkime and `editcap -d` do | Erases a flood of equal packets, which is what users look for. |
| Count all incoming frames | Silently counts a VXLAN or VPN end twice: 700 for 500. |
| Count at stated ports, as IPFIX's observation points do, and degrade until they are stated | Chosen. [The manual](../docs/operations/captures.md#what-a-capture-counts) has its five lines. |

A Python model of the rule came first. Its counts equalled those of `tshark -Y` with a filter on the interface for 22 of 23 real captures of a Linux router and a server; the check below withheld the other.

## Details that changed in the building

- **Core ports are not among the ports left.** The model degraded a capture of one core port and one other, without directions. But to name the core port says the same as `ports` with the other,
  and such captures were exact in 0.6.0. Without directions that gave [a wrong answer](bugs/capture-rule-review.md), so twins are now sought there too.
- **Ethernet addresses of 0 make no loopback.** The model took them for one. Two ports with blanked addresses would then both have counted, in an `exact` result. Only the name `lo` or the link type does now.
  Such frames are still spared the checks on length and repeats, as a pcap file of `lo` has no other sign.
- **Two copies that a file does show** had been caught only by the guessing: `cat` of two interfaces' pcapng files, which makes both port 0, and a capture that is kept beside its own `editcap` pieces.
  The check below misses both in a busy window, as its sample ends before the copies begin. They are refused, by the interfaces' names and by [the pieces' first records](bugs/capture-rule-review.md).
- **Two passes.** Which port counts is known only at the end of the file, and the checks must see only the frames that count. Keeping their state for every port and window would take 24 kB for each.
  So a capture is read again if the rule leaves out more than the settings did. One port, or any capture with `ports`, is read once.

## The check for doubled mirrors

A mirror of both sides of a device is the one common way to get copies within one port. The check picks no frames. It withholds the window, since the counts of a `switch_missing` result are lower bounds, and a doubled count is not one.
Its key has no addresses or ports, so that translation cannot hide a copy. It is the protocol, the IP length, IPv4's identification and fragment field, and 12 bytes of TCP's numbers or of the payload.

**A wrong guess** was that the model's check spared generated traffic, as it had spared three traces. Those were slow. `gen` writes no identification or sequence number, so at a high rate many of its packets are equal by chance within 1 ms.
Twins among the first 1,000 frames, of which 50 withhold the window:

| packets a second at the switch | the model's key | with addresses and ports where there is no number | chosen: such packets are no twins |
|---|---|---|---|
| 40,000 | 2 | 2 | 0 |
| 500,000 | 54 | 76 | 0 |
| 2 million | 59 | 80 | 0 |
| 20 million | 95 | 94 | 0 |

Addresses made it worse: they split floods, which are no twins, into bursts of two to four, which are. For a like reason the 8 twins must be different ones. Otherwise a hand-made capture with two equal packets in every window is taken for a mirror.

Whoever can send into a captured link can forge twins, and so make its replay degraded. The warning names `repeats = "count"`, and live switches have no such check.

## What it gained

`run` on 600,000 frames, in CPU seconds, three runs each, in turn:

| | one direction | both |
|---|---|---|
| 0.6.0 | 0.5 | 5.2 to 5.7 |
| the rule | 0.4 to 0.5 | 0.4 |

Of 22 public captures, the rule leaves 18 as they were. Two hold real duplicates and are withheld, one has packets of 9,086 bytes, and one is `LINUX_SLL`. All 22 have tshark's frames, counted by the same rule.

## Who is worse off

- `tcpdump -i any` on a router, `dumpcap` of two uplinks, and jumbo links are degraded until one setting is made. `LINUX_SLL` is refused until then.
- A doubled mirror gives no rows. It gave the right count, degraded.
- A host's own packets do not count if it has several ports, as on a live switch.
- Copies within one port that the check misses count as packets: those under a twentieth of the frames, over 1 ms late or without a number, and a tunnel's two sides. So do merged frames under the MTU, as files record no `gso_size`.
  The bytes are the same as those of real packets, so the manual defines them as such.

## Details as built in c54366f8

### Doubled mirrors

A mirror of both sides of a device shows each packet twice in one port. To notice that, the first 1,000 IP frames that count in each window are compared by what routing and translation leave alone.
A *twin* is a packet that comes two to four times among them, within 1 ms, and has an IPv4 identification above 1, a sequence number or a payload.

If a capture has at least 8 different twins and one for every 20 frames compared, or 50 in one window, its switch reports nothing for each window with a twin. Such a result is degraded, since a doubled count is not even a lower bound.
Capture one side, or each side as a port of its own. `reference` warns too, but evaluates the frames as they are.

The same check compares core ports with the others, where frames have no direction. If it finds that many twins, what a core port brought may count again as it leaves, so the switch reports nothing until `ports` is set.
