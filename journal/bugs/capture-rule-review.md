# What a second look at the capture rule found

A model that had not written [the rule](../capture-rule.md) tried it on made-up files, on pieces cut by `editcap`, and on 25 pairs of names.

| capture | true | it gave | now |
|---|---|---|---|
| QUIC over IPv6, with connection IDs of 20 bytes, in bursts of 10 | 4,000 | degraded 0 | exact 4,000 |
| VXLAN over IPv6, at 500,000 packets a second | 4,000 | degraded 0 | exact 4,000 |
| acknowledgements over IPv6 that differ only in SACK | 900 | degraded 0 | exact 900 |
| a mirror that is doubled for 2 windows of 30 | 1,000 each | exact 2,000 | degraded 0 |
| a busy capture beside its `editcap` pieces, less the first | 12,000 | exact 19,000 | refused |
| two pieces that overlap by 1,000 packets | 12,000 | exact 13,000 | refused |
| `cat` of one pcapng file twice | 12,000 | exact 24,000 | refused |
| a router's core and edge port without directions, after another switch | 1,000 | exact 2,000 | degraded 1,000 |
| `edge.pcap` beside its backup | 12,000 | exact 24,000, in silence | the same, with a warning |

**False twins.** Without IPv4's identification, the key was little more than a length and 12 bytes of payload, which a connection ID or a tunnel's header fills. Twins must now also agree in the next 64 bytes, as far as both were captured.
Those bytes are not in the key, for two reasons. A snap length cuts a tagged and an untagged copy at different places. And a finer key splits floods into groups of two to four, which makes new twins. A SYN's options are left out, as routers change them.

**A short doubled stretch** drowned in the share for the whole capture. One window with 50 twins, a twentieth of a full sample, is now enough. The price is that a short flood can now pass for a mirror as a long one could:
one without an identification, with one payload that is not zeros, and of many lengths.

**Overlaps.** Only pieces with the same first eight records were refused. Now each piece's or section's first records are sought, with their times, in all that came before it. That takes a second pass, so it is done only if a part begins before an earlier one has ended.
Two different frames are proof. Of equal frames it takes up to eight, as a flood that is written out of order repeats both bytes and times.

**Core ports.** Leaving them out before line 3 is right for frames that are marked incoming. `dumpcap -i core -i edge` marks none, so the edge port also shows what came from the core, which another switch has counted.
0.6.0 told those by their TTL. To degrade is not enough, as 2,000 is no lower bound of 1,000. A first fix withheld every such capture. It also withheld clean ones, from taps of incoming frames, which 0.6.0 had counted exactly (`dated_pieces_split`).
So the check for twins now runs over the core ports and the others together, and only a capture that fails it is withheld, until `ports` is set. It has that check's limits.

**Copies as switches** are not refused, since to copy one capture is a fair way to try several switches.

**Names.** Of the 25 pairs, 7 became two switches in silence, among them `edge-aa` and `edge-ab`, and dates with a time zone's name or a German month. The warning now needs only the first word in common.
One pair is left, `xaa` and `xab`. `split` cannot write those: only its first piece has a header, and a warning names the others.

**Tests.** `RepeatCheckTest.PacketsThatDifferFurtherOnAreNoTwins`, `RepeatCheckTest.AShortDoubledStretchOfALongCaptureIsFound`, `CapturesTest.RefusesAPieceThatBeginsInsideAnother`,
`CaptureIndexTest.ASectionThatRepeatsAnEarlierOneIsRefused`, `RepeatCheckTest.WithoutDirectionsWhatPassesACorePortAndAnotherIsWithheld` and `Lookalikes.*`.
