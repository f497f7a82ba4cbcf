# Frames that a mirror had cut gave `exact`, wrong results

**Found by** the tester `t-clients`, an independent model (`sliced_frames_exact`).

**It showed** with frames cut to 128 bytes before the capture, as by a truncating mirror. A search in payloads and `dns_tunnelling` had no rows, and `sum(tcp.len)` was 3,700 for 73,000. All were `exact`.

**Cause.** The parser took the smaller of the IP length and the frame's length, so nothing seemed to be missing.

**Fix.** The IP length holds, and what the frame lacks of it counts as cut, just as by a snap length. Live interfaces use the same parser.

**Cost.** A forged packet that claims more bytes than it has degrades the queries that would read them, as any broken header does. `tcp.len` of such frames differs from Wireshark's.
Five frames of the public `ndpi-telnet.pcap` are so cut, to 66 bytes. We had long compared them with tshark, and agreed with it on a `tcp.len` of 0.

**Test.** `ParseFrame.AFrameThatIsShorterThanItsIpLengthWasCutBeforeTheCapture`, which failed first. The script exits 0, with and without `--control`.
