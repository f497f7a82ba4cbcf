# After a wide attack, a restore fired an ended alert again

**Found by** an independent model tester (`restore_after_many_ends_fires_again`).

**How it showed.** An alert ended, and about 4,000 others ended after it. After a restore it fired again, and got another `end`.

**Cause.** [The first fix](restore-reopens-ended-alert.md) kept only the newest 1 MB of the ends that the archive did not have yet.

**Fix.** Each record's ends are kept compressed, up to 4 MB. After a restore they are unpacked one record at a time, off the event loop.

**Then.** Past 4 MB, the oldest were still dropped. A planner now makes a segment as soon as 2 MB of ends wait, and keeps up to 64 MB of those that it has not archived. Making the segment early was not enough by itself, by reading, as one window can bring over 4 MB.

**What is left.** The file is written whole as often as once a beat, so it needs a limit. With the history turned off, no segment relieves it, and that is still 4 MB.

**Tests.** `EndedBeforeRestoreTest.AnEndIsNotForgottenBehindThousandsOfOthers`, `AnEndIsNotForgottenBehindMegabytesOfOthers`, and `RecentEnds.KnownBugWithNoArchiveAnEndOutlastsAnyNumberOfLaterOnes` for what is left. My first test passed without the fix, as its short retention had the ends archived early.
