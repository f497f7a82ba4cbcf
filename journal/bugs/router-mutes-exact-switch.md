# A sampled router muted a flood at an exact switch

**Found by** an independent model tester (samples).

**It showed** so: A SYN flood at four times its threshold had no alert once an idle router had joined.

**Cause.** Samples allow for unseen packets that would refute the row, and only a missing switch gave suspects, which were widened too.

**Fix.** A run also evaluates the query on the packets that are certain, and those of its rows that have passed a threshold are suspects.

**Cost.** One more evaluation where a row is only possible. We did not take the estimate's rows, as one sample could then mute what a dead router would not.

**Test.** `SampledRunTest.AKeyThatOnlyUnseenPacketsCouldRefuteIsASuspect`.
