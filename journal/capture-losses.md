# What a capture lacks, or has twice

The parts on copies describe code that [the capture rule](capture-rule.md) has replaced.

Results said `exact` over captures that recorded drops, were cut by a snap length, or showed each
forwarded packet twice, and over live links that were down. Small hand-made captures showed each fault.

**A snap length.** Marking the whole window is simplest, but operators often keep 64 or 96 bytes, and
then one long IPv6 packet would degrade every query. The parser instead notes which headers the wire had
and the capture lacks. A table is partial only if such a packet might match it and it reads a cut field.
The packet is then kept out of that table: under `not tcp.flags.syn` it would otherwise count, and the
reading would be no lower bound. The flag is for a table, not a region, so queries that share a table
share it. A fuzzer checks that every field of a cut frame is either flagged or right.

**Copies.** Dropping all outgoing packets needs no state, but loses half of a host's own capture, which
tshark counts. So an outgoing packet is dropped only if it was seen coming in. That needs order, and a
replay seeks, so the first pass decides and keeps a bit for each record.

**Copies that changed on the way.** At first, translation of both addresses and fragmentation counted twice, as did every capture
without directions. A router in a network namespace showed it: 463 packets were read as 926, `exact`. A host's own packets start
at a TTL of 64 or 255, so with directions, a TTL one below that of a like arrival settles it. Without directions, only an unchanged packet is
certain. Dropping every match silently was the first try. On generated traces merged into four interfaces it left out 219,612 of
255,893 packets, because they have no identification, sequence number or payload. Such packets now need the same addresses and ports,
which brought that to 200, and a match that could be chance degrades its window. Refusing such captures would have been simpler,
but most have no copies at all. With routing, one or two translations, fragmentation, a bridge, and a bridge under a router, each taken
in five ways, 34 of 35 captures now give the true count. The other is a bridge's two sides merged into one interface, which looks like
a sender that repeats itself.

**Compression.** libarchive reads zstd, xz, lz4 and bzip2 through one interface. zlib stays for gzip and plain files, as it can seek in
the latter. Native ERF has no magic number and no library, so `editcap` must convert it.

**Merged frames.** A test against the MTU misses small ones, such as ten short datagrams under UDP
segmentation. The kernel says which frames are merged only in the offload header, which libpcap does not
ask for, so the switch reads the packet ring itself. Splitting merged frames was not tried: they are left
out, and the window is partial.

**Cost.** The first pass now looks at every frame, to count those that cannot be read. That was expected
to be free, and cost 11% on bare headers. Reading a pcap record in line, and removing a wide load of two
fresh stores from the parser, won it back. A prefetch gained nothing. `capture_bench`, million packets a
second for both passes, medians of three on an idle machine:

| payload bytes kept | before | after |
|---|---|---|
| 0 | 19.1 | 19.4 |
| 64 | 13.5 | 14.1 |
| 700 | 3.6 | 3.7 |

## Details as built in c54366f8

### Missing packets

In these cases a result is `degraded`, with the reason `switch_missing`.

| the capture | degrades |
|---|---|
| records that it dropped packets | the windows since its previous count of drops, and all later ones if the count has no usable time, as with `dumpcap` |
| ends inside a packet or a compressed stream | the windows from its last whole packet on, up to its next piece if it has one |
| lacks a numbered piece, or has one that is cut before its first packet | the windows between the pieces on either side; for the first piece, all earlier ones |
| is written by `tcpdump -G` with `-C`, and the last piece of one time is as large as those that have a next one | the windows from there to the next time's first packet |
| starts at `_00001_`, and is named and cut as by `editcap`, which counts from 0: each name has the second of its first packet, and all pieces are equally long | the windows up to its first packet |
| is a ring that has wrapped around | the windows up to its oldest packet |
| is one later piece, in a folder with other switches | the windows before it, and with logrotate's names those after it too |
| pauses unusually long where a ring may wrap around, or between dated pieces, other than logrotate's of one day and the next | the windows of the pause |
| grows, or gets a new piece, during the replay | the windows from a second before its last packet on |
| loses or replaces a file during the replay | the windows of the packets that have gone; an unpaced `run` fails |
| has lost headers, DNS records or payloads to its snap length, or to a mirror that leaves frames shorter than their IP length | the windows of those packets, for the queries that could read what was cut |
| has a capture filter with `inbound`, `outbound` or `ifindex`, under which libpcap loses each interface's first packets unless the link is Linux cooked | the windows up to the first packet of each such interface, and all if it has none |
| has an IP packet over its `mtu`, other than on InfiniBand, a loopback, or Ethernet whose addresses are 0: offload may have merged it from several | its window, in which it counts as one |
| has a frame with an unknown wrapper or a broken IP header | its window, for the queries that read IP fields |

Turn offload off before you capture: `ethtool -K NAME gro off lro off tso off gso off`.

Otherwise a capture is taken to be whole: before its first packet and after its last, its switch had no traffic.
A last piece that was lost before the cluster was made leaves no trace, nor does a drop that the capture does not record.
`dumpcap` records drops only in a single pcapng file. With `-b` or `-P` it records none, nor does `tcpdump`, and `editcap` removes the count.

### Captures

Packets need not be in time order. A replay skips any stretch of over 1,000 windows with no packet at all, and says so.
Windows that are known to lack packets are replayed; of over 10,000 in a row, the first and last 100.

## Details as built in 0.8.0

### Which windows a loss degrades

| the capture | degrades |
|---|---|
| records that it dropped packets | the windows since its previous count of drops, and all later ones if the count has no usable time |
| is cut short, lacks a piece, or is a ring that has wrapped around | the windows that the lost part may have covered, and a second on each side if a pcapng capture has several interfaces |
| grows or changes during the replay | the windows that the change touches. An unpaced `run` fails if a file disappears. |
| has packets that a snap length or a mirror cut short | their windows, for the queries that could read what was cut |
| has an IP packet longer than `mtu`, or a TCP segment longer than its handshake allows | its window. Offload may have merged the frame, so the switch leaves it out. A segment within `mtu` and under twice the allowed size counts as one packet. |
| has a [mirror in a tunnel](../docs/operations/mirrors.md#mirrors-in-a-tunnel) that has lost frames, or that `tunnel` does not name | the windows concerned |
| has an unknown wrapper or a broken IP header | its window, for the queries that read IP fields |
| was filtered by `inbound`, `outbound` or `ifindex`, on a link that is not Linux cooked | the windows up to each interface's first packet |
