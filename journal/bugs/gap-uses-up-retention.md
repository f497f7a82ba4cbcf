# A gap in the captures deleted results that were seconds old

**Found by.** A model that read the code. The `clients` tester reproduced it (`up_gap_loses_alerts`).

**How it showed.** Under `up`, a day between two bursts deleted the first one's results and unposted alerts.

**Cause.** The retention counted the windows that a replay skips.

**Fix.** It counts only those that are replayed.

**Test.** `JanitorTest.TheWindowsThatAReplaySkipsUseUpNoRetention`.
