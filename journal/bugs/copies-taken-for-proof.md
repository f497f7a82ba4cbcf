# A guess about copies was taken for proof

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** the `inputs` tester: `identical_flood_dropped`, `own_packets_dropped`, `core_port_tie`, and `mpls_`, `segments_`, `bridge_`,
`snap_` and `pppoe_counted_twice`. Copies that lay far apart in a file, or few on one interface, were known before.

**It showed** as `exact` results that lacked real packets (a flood of 3,003 counted as 3) or had each packet twice.

**Cause.** Two matchers guessed from likeness, and called most guesses certain. What they did not match counted, also as certain.

**Fix.** One set of rules, `copy_rules.cc`, with three outcomes. A record is a copy only by stated directions, or as one sender's frame on
stacked interfaces. If it merely may be one, it is left out and its window is degraded, so what is left is a lower bound on each reading.
If either of two may be the original, both go. Records are compared in time order, whatever the file's order, and only as deep as the snap
length left of every frame.

**Cost.** `dumpcap -i A -i B` of a router, translation and PPPoE are now degraded, mostly with the true count as the lower bound. An identical
flood on two undirected interfaces gets a poor lower bound: pairing records one to one would raise it, but a wrong pairing moves a packet to
another window or port. Of the 22 public captures, one became degraded: it has two broadcasts at both an Ethernet and a loopback interface.
Any capture with more than one sender or interface is read a second time, and a third if it has cut frames.

**What failed.** At first an arrival that had been seen to leave could be the original of nothing else. The property test showed the
mistake at once: in a flood of equal packets, one that left unchanged vouched for others that were translated.

A tester of the fix found two more. Stacked interfaces were told by a packet's start, so two links to one neighbour lost packets that
differed further on: all bytes and both link addresses must now agree. And a packet that was translated and left where it came in counted twice.
The same tester showed that a flood from two neighbours degraded an ordinary link: frames to one receiver are no copies of each other.

**What cannot be known,** and stays an assumption (see also [bridges](bridge-in-one-interface.md) and [late copies](late-copies.md)):

- Equal frames from one address that reach two interfaces within 0.1 ms, each once, look like one frame on stacked interfaces.
- Two files are two switches. Equal packets in both may have entered at both, and only `[core_ports]` says otherwise.

**Tests.** `CaptureIndexTest` and `CapturesPropertyTest`.
