# Turning the archive off left its alarm on

**Found by** the independent model tester `keeping` (`archive_off_alarm_stays`).

**How it showed.** A planner could not archive, so the planners were restarted in turn with `keep = "0s"`. `status` went on saying that it could not archive.

**Cause.** The first planner raised the alarm again before a second agreed to keep nothing. From then on the archiver never judged its state again.

**Fix.** It clears its state while nothing is kept.

**Tests.** `ArchivesTest.TurningTheArchiveOffEndsItsAlarms`.
