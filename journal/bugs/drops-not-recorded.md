# Drops that a capture does not record leave its windows exact (no fix is possible)

**Found by** a model's reading of the code. The guess was that `dumpcap -b` records its drops in the last piece only.

**It shows** with Wireshark 4.0.17, when `dumpcap` is stopped for 2.5 s of a flood and then reports a quarter of the packets as dropped:

| capture | blocks of statistics | results |
|---|---|---|
| one pcapng file | 1 | all degraded |
| `-b duration:2`, or `-b filesize:300` | none, in any piece | all exact |
| the one file after `editcap`, with `-c`, `-i` or no option | none | all exact |

**Cause.** `dumpcap` writes statistics only when it closes a single pcapng file, and `editcap` does not copy them. The pcap format has no place for them.

**Why no fix is possible.** Take a link on which 13,000 packets pass and 3,000 of them are dropped, and another on which only the other 10,000 pass, at the same times.
These programs write the same bytes for both. To degrade the first is to degrade every rotated capture, and every pcap file.

**Changed.** The manual names the programs and options that record no drops.
