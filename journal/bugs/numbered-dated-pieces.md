# A missing piece of `tcpdump -G -C` gave `exact` empty windows

**It showed** when `edge-20231114-221321.pcap` and `.pcap2` were there, and `.pcap1`, with 6 s of a flood, was not. The link was otherwise quiet, so the pause was not unusual.

**Cause.** A name with a time lost its number.

**Fix.** The pieces of each time are also checked as a numbered capture of their own, and a gap at either end reaches to the neighbouring time's packets.
The last number of a time leaves no hole in the names. But `tcpdump` goes on to a new number only after whole millions of bytes, so a last piece that is over that size is taken to have had a next one.

**Other namings.** `tcpdump -C -w dump` writes `dump` and `dump1`, which became two switches without a word, and so did the files of Arkime, n2disk and `-G` with only a clock time.

| option | verdict |
|---|---|
| Learn more namings | `sw1` and `sw2` are switches, and `dump1` and `dump2` pieces. Names cannot tell. |
| Refuse, or degrade between, like-named captures that follow each other in time | Two quiet switches give the same files, and their results were right. |
| Warn of those | Chosen. It needs no list of tools: switches are captured side by side, and pieces in turn. Suricata's threads write side by side, and are known by a number after `.pcap`. |

**Tests.** `CapturesTest.AMissingNumberIsFoundUnderEachTimeOfTcpdump`, `AFullFileThatIsTheLastOfItsTimeHadANextOne`, and `Lookalikes`.
