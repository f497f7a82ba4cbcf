# A flood's victim was pinned a window late (K13)

**Found by** a run of `kestrel-surge`, seed 501: one victim in 4,000 ([looking ahead](../looking-ahead.md)).

**Cause.** A preview named only keys in cells. A host that one query had long had pinned in a shared table was not named when a flood hit it,
so the tables that other queries join to that one did not pin it.

**Fix.** A switch keeps what each pin counted in the last window. The preview also names a key that was pinned in both windows, is over the cutoff,
and has over twice the packets that it had. A steady heavy key still costs no tuple.

Comparing only a view's total of pinned packets would have needed no memory. It was rejected: that total leaps in the window after a flood is pinned, so every victim would be named twice.

**Left.** A program's first window has nothing to compare with, and a key that another query pinned for the very window in which the flood began is taken as found. Each is a window late, and marked.

**Cost.** 16 bytes of the agent's memory for each pin in use, and the last window's pins. The seed was not run again.

**Tests.** `LookoutTest.AVictimThatIsPinnedAlreadyIsPinnedWhereItIsFollowed`, and `APinnedKeyThatStaysHeavyIsNotReportedAgain`.
