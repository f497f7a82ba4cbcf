# A restore that was killed while its members paired did not start again

**Found by.** An independent model tester of the store's fixes (`restore_cut_short`).

**How it showed.** After the kill, `up` waited for ever: "no disk is sure to have every acknowledged write".

**Cause.** Two empty disks stop a recovery, unless the third is the only voter. The restored member had already added its partner, whose disk was still empty.

**Fix.** A disk that set out alone, and lists no member but its partner, goes on pairing. A pair acknowledges nothing that is not on both disks.
We first meant to mark the other two as rejoining in a local `restore`. That would have left out a deployment that is restored onto new hosts.

**Test.** `RecoveryTest.ARestoreThatWasCutShortWhilePairingGoesOn`.
