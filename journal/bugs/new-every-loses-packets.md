# A change of `every` lost packets, or counted them twice

**Found by.** The independent model tester `use` (`new_every_loses_packets`).

**How it showed.** Of 2,000 packets, 300 were in no result and 400 in two.

**Cause.** The old version ended at the new one's first result, wherever either's window began.

**Fix.** The new version begins at a boundary of both lengths, and the old one ends there. The simulator's checker had the same rule as the code, and so had never complained.

My first version caused two bugs, which a recorded run under faults showed. The wait for a longer version's first result ended the query's alerts as `query_removed`, so they now wait too. And a scheduled change was put off in silence, so it now gets a conflict.

**Test.** `PastTest.ResultsCoverEachWindowOnceAcrossChangesOfEvery`, `AnAlertLastsAcrossAChangeToALongerWindow` and `AChangeOfEveryCannotBeScheduledInsideALongWindow`.
