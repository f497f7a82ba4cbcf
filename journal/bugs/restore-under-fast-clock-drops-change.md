# A restore under a clock that was ahead could drop a later change

**Found by** a model that read the code.

**How it showed.** It was not run on real processes. A change that the other two members acknowledged after the restore seemed to precede it, so the restored member replaced their store.

**Cause.** The restore's mark held only the wall clock's reading.

**Fix.** The mark also holds the boot's id and the time since boot, from which a corrected clock dates the restore anew. After a reboot nothing shows how wrong the mark was, so the restore counts as older than any change that the others could have taken alone. At first I did that only for a mark that was later than the boot, which missed a reboot after the marked time.

**Cost.** If the other two had removed the member before they stopped, and its host reboots between the restore and its start, the restore must be repeated.

**What cannot be fixed.** A guard of 0.6.0 gives up its data as soon as it sees a later store, and tells nothing of its last change. The restored guard could only refuse every restore beside such a pair, and so leave a half-upgraded cluster with no way back. The pair's data stays in `replaced`.

**Tests.** `EtcdFolderTest.ARestoreUnderAClockThatWasAheadPrecedesLaterChanges` and the next.
