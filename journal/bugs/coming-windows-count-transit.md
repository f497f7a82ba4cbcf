# A question about the coming windows counted transit twice

**Found by** an independent model tester (samples).

**How it showed.** `--from 0s` gave an `exact` 2,100 packets for 1,050, and named the switch when asked again a moment later.

**Cause.** The switch answered as soon as the record was written, before any stream node had compared its samples.

**Fix.** A live switch waits until the window's results are committed, for at most 4 s. Transit that went on in the last judged window also stands until a later result shows none.

**Cost.** A question about the latest window takes as long as its live results.

**What failed.** At first any named window cast doubt on the following ones. That cost a whole further long window after transit had ended, and the tester's script then found no exact answer at all.

**Test.** `JudgeTest.AQuestionWaitsForTheLiveResultsOfItsLastWindow` and `TransitGoesOnUntilALaterResultShowsNone`.
