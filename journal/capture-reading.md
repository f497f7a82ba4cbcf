# Reading captures

## libpcap or our own reader

One of the public test captures has Ethernet, loopback and raw IP interfaces in one pcapng file.
libpcap has one link type for each handle and does not say which interface a packet came from, which
`in_port` needs. It also cannot return to an earlier record. So pcapng needed our own reader, and
classic pcap is 30 lines more on the same buffer; libpcap was not timed against it. libpcap writes
files and reads interfaces, and zlib's `gzread` reads plain and compressed files alike.

## Unsorted timestamps

The timeline has to be known before the first window, so every file is read once in any case. That
pass records where each window's packets start and end. The options for the replay were:

| option | cost |
|---|---|
| load and sort the file | memory grows with every file, sorted or not |
| read each window's byte range | one stray packet makes many windows read the whole file |
| hold early packets in memory | unbounded when two captures are joined end to end |

The reader holds early packets up to 32 MiB, then forgets the latest windows and seeks back for them.
A sorted file holds nothing. Captures that were joined end to end later got [a reader each](replay-speed.md).

`capture_bench` on a shared 32-core machine gave, in million packets a second on one core, in two runs:

| payload bytes kept | index | replay |
|---|---|---|
| 0 | 45, 65 | 23, 30 |
| 64 | 25, 38 | 12, 20 |
| 700 | 10, 9 | 6, 4 |

## Why large payloads stay slow

Twenty million records of 770 bytes are 15 GB a second, and each record's place follows from the length
of the one before. Mapping the file was expected to skip the payloads. A small test on an idle machine
walked such records without parsing them:

| way | million records a second |
|---|---|
| `read` into 128 KB | 6.9; the index pass, which does the same, 8.4 to 9.9 |
| `mmap`, 8 MB at a time | 3.8 to 4.0 |
| the same, prefetching every line | 5.1 to 6.4 |
| mapping and unmapping alone | 10.3 |

The kernel's work for each page rules out the target either way, and a mapped file that is cut short
kills the process. The reader stayed as it was, at 5.0 to 5.7. Lending its buffer to the batch would
save one copy, and was not built.

## What tshark corrected

The first parser differed from tshark in 5 of 464,254 values on the 22 public captures. Four were
`ip.dst` under a source route. The fifth was the comparison's own: tshark calls a reset's payload its
cause. Frames made to be odd then showed these guesses to be wrong:

- that names escape every non-ASCII byte (valid UTF-8 is kept), and that an overlong name is absent;
- that `dns.a` needs the Internet class, and that an update has a count of answers;
- that `udp.length` ends the payload (the IP length does);
- that IPv6 is read behind IPv4's EtherType.

tshark also gives the leading fields of an IP header that is cut short. That would take a presence
bit for each field, which the switch's tables would have to match on, so it was left.

## Details as built in c54366f8

### Rotated captures

A date begins with the year, and may end in a time zone. It must go down to the second, unless it is the name's last part. With a year of two digits it must be like `231114-221400`.
Pieces whose names are only a time are the switch `capture`. Names that differ in any other way are different switches, so `ams-1.pcap` and `ams-2.pcap` are two. In a cluster file, `capture = "FOLDER/edge*"` names
all the pieces. A piece or section that begins with packets which an earlier one has, with the same times, is an error, as when a capture is kept beside the pieces that were cut from it.

## Details as built in 0.8.0

### Files and pieces

Nanosecond and modified pcap are read too, and both byte orders. `editcap` converts other formats.
A pcapng simple packet block is refused, as it has no time.
ERF's records of metadata and padding are skipped.
A replay skips any stretch of over 1,000 windows without a packet, and says so.
`node add switch` refuses a capture that has packets in such a stretch.

A warning tells you if two switches look like pieces or copies of one capture. Rename such pieces, or join them with `mergecap -I any`. Pieces that repeat each other's packets are an error, or a [doubled mirror](../docs/operations/captures.md#doubled-mirrors) if the times differ slightly.

A replay reads each capture twice, or three times if it has several ports and `ports` is not set. A shuffled capture takes many more readings.
A compressed one is unpacked into `TMPDIR`, if that leaves half of the free space there.
