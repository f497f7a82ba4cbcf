# A mirror that cut frames gave a tenth of the bytes as exact

**It showed** with 2,000 frames a second of 1,414 bytes, each cut to 128 by the mirror. `inspect` gave 2.0 Mbit/s for 22.6, as exact, and a threshold on `frame.len` gave no row.

**Cause.** A capture's own snap length keeps the frame's length. A mirror sends the cut frame on as a new, short one, and `frame.len` was the length that arrived. `ip.len` and `tcp.len` already followed the IP header.

| option | verdict |
|---|---|
| Mark `frame.len` as cut in each such frame. | Honest, but the frames are then left out of every count of bytes, so the flood raises no alert. |
| A setting for the length of the cut. | The default would stay wrong. |
| Correct only frames of the longest length that the port has seen. | It tells some forged lengths from cuts. But two sessions with different cuts on one port would be undercounted in silence again. |
| Take the link headers plus the IP length, if that is more than arrived. | Chosen. The trial now gives 22,624,000 bit/s. |

A claim of over 10,000 bytes is taken for a false one, as no link carries it. A frame that ends before its IP header does has its length marked as cut.

**Of the same kind:** after MPLS labels, IP was told from a pseudowire by filling the rest of the frame, which a cut packet does not. One from 129.0.0.0/16 was then read as Ethernet with a VLAN tag. A valid IPv4 checksum now decides it.

**A wrong guess** was that ordinary captures have no such frames. One of 22 public ones, of a telnet session, has five frames of 66 bytes that claim more, among longer whole ones. Its bytes then differed from Wireshark's and from the last release's.
So a capture with fewer than ten such frames, and a longer whole one, is taken to be uncut.

**Left:** elsewhere, `frame.len` differs from Wireshark's for a forged frame that is shorter than it claims.
