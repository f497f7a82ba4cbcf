# Pieces with common dated names became a switch each

**Found by** the tester `t-clients`, an independent model (`dated_names_split`).

**It showed** with six ways to name `tcpdump -G`'s files, such as `edge-%Y%m%d-%H%M%S.cap` and `%Y%m%d%H%M%S.pcap`. Five pieces became five switches, so a lost piece gave `exact` results with 0 or 100 of 300 packets.

**Cause.** A time was known only at a name's very end, after a stem and a separator, and with a year of four digits and no zone.

**Fix.** A time may stand anywhere, and the rest of the name is the switch's. One at the end is tried first, or `run-20231114-1700000000.pcap` would have been split at the wrong place.
A Unix time must stand apart, as `sn1700000001` may be a serial number.

**A bug in this fix** was found by the tester `r-captures`, an independent model (`dated_switches_merge`). Two switches such as `20231114_10.10.0.1` and `20231114_10.20.0.1`, or two serial numbers, became one, with wrong rows.
A time that is not a name's last part must now go down to the second, with no dots in it. The test has those names too.

**Open.** A name cannot always tell. `edge-14-11-2023.pcap` and `edge-1.pcap` are still switches of their own, as the manual says.

**Test.** `CapturesTest.ADateMayStandAnywhereInAPiecesName`, which failed first. The script exits 0.
