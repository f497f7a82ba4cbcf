# A link to one piece of a capture doubled its packets

**Found by** the independent model tester `inputs` (`link_to_piece_counts_twice`).

**It showed** as `exact` 6,000 for 3,000 in the window of the piece that `latest.pcap` led to.

**Cause.** Each name became a switch, and only whole captures were compared.

**Fix.** The first records of every piece are compared with those of the other switches' pieces. That covers copies as well as links. See [the design](../capture-copies.md).

**Tests.** `RepeatCheckTest.ACopyOfAFileIsRefusedThoughItsPacketsHaveNoNumbers`. The tester's script exits 0, with and without `--control`.
