# The past called every sFlow window checked

**Found by** an independent model tester (samples).

**How it showed.** A router shed nine samples in ten. The live results said `unchecked`, and the post-mortem said `checked`, with an upper bound of a sixth of the truth.

**Cause.** Records did not hold that doubt, and later counters changed no record.

**Fix.** It is one of a record's doubts in [the one judgement](../judging-the-recording.md). Counters lift it, or mark the record as lacking packets or as having too many.

**Cost.** A shortfall of known size also names the router, as a mark has no room for a number. Records of 0.8.0 stay unchecked.

**Test.** `JudgeTest.ARoutersCountersConfirmOrRefuteEarlierWindows`.
