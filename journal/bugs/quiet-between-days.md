# A quiet link was degraded between two days' pieces

**Found by** the tester `r-inputs`, in the fix for missing pieces.

**It showed** as degraded windows between the last packet of `a-20231111.pcap` and the first of `a-20231112.pcap`.

**Cause.** Dates were not read, so any unusual pause between dated pieces was taken for a missing one.

**Fix.** logrotate writes no name between one day's and the next's. Hours are not treated so: when summer time ends, one hour's file overwrites another's.

**What failed.** At first this held for `tcpdump -G`'s names too. The next tester showed that with `-C` a day has several pieces, and that the loss of its last was then `exact`
(`day_hides_lost_piece`). So between those names a long pause is a real doubt, and stays degraded.

**Test.** `CapturesTest.LogrotateLeavesNoPieceBetweenOneDayAndTheNext`.
