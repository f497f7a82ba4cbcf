# An alert from 0.6.0 that ended at the upgrade said that it lasted one window

**Found by.** The independent model tester `keeping`.

**How it showed.** A flood of 21 s ended during the upgrade, and its `end` said 1 s.

**Cause.** 0.6.0 stored no course, so the last window fell back on the first.

**Fix.** Such an alert takes the window before its key went, or else the one before the first new result. An upgrade from a build of cb84b82 now says 21 s.

**Test.** `AlertRulesTest.AnAlertWithNoStoredCourseLastsUntilItsKeyWent`.
