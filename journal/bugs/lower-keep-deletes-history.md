# A lower `keep` deleted the older history at once

**Found by** the independent model tester that listed the known bugs.

**How it showed.** `keep = "9d"` in place of `"90d"`, in a cluster file that reached two planners, deleted 81 days within 30 seconds.

**Cause.** A planner removed each file as soon as it lay before the history's start.

**Fix.** The lineage records the agreed `keep`. A lower one still moves the start at once, but the files from the old start on are spared for a week. A higher one moves the start back. A planner whose disk refuses a write deletes spared files, the oldest first, as lowering `keep` is the manual's cure for a full disk.

I first meant to delay the expiry itself. But then nobody sees the mistake until it is too late, unless `status` calls an intended change unhealthy for a week.

An independent model tester showed that a planner of 0.6.0 ended the grace for all, as it rewrote the lineage without the new fields. They now have a key of their own, with the start that a new planner last saw. The old planner still deletes its own files, and copies them back if `keep` is raised. The test is `StallsTest.ALowerKeepHasItsGraceBesideAPlannerOfTheLastRelease`.

**Cost.** A lower `keep` frees no space for a week, unless the disk is full.

**Tests.** `ArchivesTest.HistoryThatALowerKeepExpiredComesBack`, which was expected to fail until now, and `WhatALowerKeepExpiredIsDeletedAfterAWeekOrForItsRoom`.
