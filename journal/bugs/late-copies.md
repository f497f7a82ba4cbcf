# A copy that came over a second late counted twice

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** an earlier reading of the assumptions (K15).

**It showed** as an `exact` result with a packet counted where it came in and again where it left. Linux holds packets for up to 3 s while it asks for a neighbour's
address. If two hosts' captures are merged and their clocks are seconds apart, every packet is doubled.

**Cause.** Records were compared only within a second.

**Fix.** `late_copies.cc` remembers the last one to two million packets that are no certain copy. An equal one at any distance in time is in doubt if it went out
after the other came in, or has a TTL one lower. Whichever may be the copy is left out, also if it is the earlier.

**What failed.** At first only a packet's latest place was kept, and only if it counted. Seed 6 of the property test then doubled a packet of a flood that came in at
several ports. Now the first eight records at each place are kept, also those in doubt; with only the first, the tester `r-inputs` doubled resent SYNs (`early_copies_of_repeats`).
That tester also showed a retransmission by a longer path that was doubted though both came in (`retransmission_doubted`).

**Cost.** Up to about 250 MB more while a capture of several senders or interfaces is indexed.

**What cannot be known.** With no directions and an equal TTL, a late copy is a retransmission. A translated one has too little in common with its original to
be told from millions of others.

**Tests.** `CaptureIndexTest.ACopyThatIsSecondsAwayIsInDoubt`, and the slow hosts of `CapturesPropertyTest`.
