# A window that lost packets with a deleted piece was exact

**Found by** the independent model tester `inputs` (`ring_of_two_ports_short`).

**It showed** as `exact` 5,875 for 6,000, in a `dumpcap` ring of two interfaces.

**Cause.** Interfaces are written in turns, so a lost piece had packets from after the next piece's first. The gap ended at that packet.

**Fix.** If a capture describes several interfaces, every gap is a second wider on each side. That covers missing first, middle and last pieces, and those that a restarted switch finds gone.

**Tests.** `CaptureIndexTest.ALostPieceOfSeveralInterfacesReachesIntoItsNeighbours`. The tester's script exits 0, with and without `--control`.
