# A named pipe among the captures hung `run`

**Found by** the `inputs` tester. `run` waited in silence for a writer.

**Cause.** Only the path that was given was checked for being a pipe, not the files in it.

**Fix.** Every capture is checked, also one that a cluster file names.

**Test.** `RefusesAFolderWithPacketsThatItWouldNotCount`.
