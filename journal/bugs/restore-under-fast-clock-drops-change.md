# A restore under a clock that was ahead could drop a later change

**Found by** a model that read the code.

**How it showed.** It was not run on real processes. A change that the other two members acknowledged after the restore seemed to precede it, so the restored member replaced their store.

**Cause.** The restore's mark held only the wall clock's reading.

**Fix.** The mark also holds the boot's id and the time since boot, from which a corrected clock dates the restore anew. After a reboot, a mark that is later than the boot is known to be wrong, and the restore counts as older than any change that the others could have taken alone. A reboot after the marked time hides the error, so that case is left.

**Test.** `EtcdFolderTest.ARestoreUnderAClockThatWasAheadPrecedesLaterChanges`.
