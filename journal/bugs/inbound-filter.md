# `dumpcap -f inbound` lost each interface's first burst, in an `exact` result

**It showed** with dumpcap 4.0 and libpcap 1.10.3, used as the manual advised. An interface was quiet for 3 s, got 50 packets, and later one more. The file had only that one, and recorded no drop: `exact` 1 for 51.

**Cause,** as far as libpcap's issues 1254 and 1482 tell: it filters its first block of packets again outside the kernel, where `inbound` matches nothing. `outbound` and `ifindex` read the same data of the kernel, so they are treated alike, untried.

**Fix.** The manual advises only `tcpdump -Q in`. A pcapng file states each interface's filter. With one of those words, the windows up to that interface's first packet are degraded, and all if it has none.
Refusing the file would have been simpler, but all after the first packet is whole.

**Spared** are interfaces that do not count, later pieces of one run of `dumpcap`, and cooked links, whose header holds the direction: `dumpcap -i any -y LINUX_SLL2 -f inbound` kept all 51. A pcap file states no filter, so there it is a drop that the capture does not record.

**Tests.** `CaptureIndexTest.AFilterByDirectionLosesWhatCameBeforeAnInterfacesFirstPacket` and `AFilterByDirectionLosesPacketsOnceInEachRunOfDumpcap`.
