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
