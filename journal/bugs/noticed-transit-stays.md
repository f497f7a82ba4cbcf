# Transit that live results noticed stayed in the recording

**Found by** an independent model tester (upkeep).

**How it showed.** With `every 15s`, or after an outage of the stream nodes, `exact` answers counted packets at two switches in windows that live results had named.

**Cause.** Only the latest window of a finding was sent, and the switch ignored earlier ones and any that were 100 windows old.

**Fix.** Each result that names a switch tells it its own windows until it has answered, and the switch marks just those.

**Cost.** A long window is a gap as a whole. Until an upgrade has finished, only a finding's last window is told.

**Test.** `JudgeTest.TransitIsAGapInAllWindowsOfAResultInAnyOrder`, `RecountNotices` and `FaultyPastTest`.
