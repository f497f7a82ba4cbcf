# After a wide attack, a restore fired an ended alert again

**Found by** an independent model tester (`restore_after_many_ends_fires_again`).

**How it showed.** An alert ended, and about 4,000 others ended after it. After a restore it fired again, and got another `end`.

**Cause.** [The first fix](restore-reopens-ended-alert.md) kept only the newest 1 MB of the ends that the archive did not have yet.

**Fix.** Each record's ends are kept compressed, up to 4 MB. After a restore they are unpacked one record at a time, off the event loop.

**What is left.** Past 4 MB, the oldest are still dropped. The file is written whole as often as once a beat, so it needs a limit. Making a segment early would close the gap, and was not tried.

**Tests.** `EndedBeforeRestoreTest.AnEndIsNotForgottenBehindThousandsOfOthers`, and `RecentEnds.KnownBugAnEndOutlastsAnyNumberOfLaterOnes` for what is left. My first test passed without the fix, as its short retention had the ends archived early.
