# A stop expired history if the switches stayed away

**Found by** an independent model tester of the operator's tools (`stop_without_switches_expires_history`).

**How it showed.** After a stop of five hours, with the switches still down, the history from before the stop was deleted within 30 s.

**Cause.** The missed windows were stored in bundles and not as a stretch, and each key counted toward the history's age.

**Fix.** A window counts only if it got a result within 20 windows, however the backlog is stored.

**Tests.** `SegmentAgeTest.WindowsThatGotTheirResultsLongAfterwardsDoNotCount`.
