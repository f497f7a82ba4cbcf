# A hundred packets in each window hid a flood

**Found by** the independent model tester `inputs` (`few_twins_hide_flood`).

**It showed** as no row and no suspect for 60,000 SYNs, after 50 pairs of equal packets.

**Cause.** Fifty twins at the start of a window made the switch discard all of it.

**Fix.** The sample covers the whole window, and a doubled window keeps one frame of each key, so a flood of different packets keeps its rows. A flood with one sequence number and identification still shrinks to one packet there, as its packets look like translated copies. See [the design](../capture-copies.md).

**Tests.** `RepeatCheckTest.ADoubledWindowKeepsOneFrameOfEachPacket`, and `KnownBugForgedTwinsHideAFloodWithOneSequenceNumber` for what is left. The tester's script exits 0, with and without `--control`.
