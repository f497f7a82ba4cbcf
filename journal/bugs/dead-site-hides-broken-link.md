# Sixteen dead switches hid a broken link

**Found by** the independent model tester `brink` (`dead_site_hides_broken_link`).

**It showed** when one node lost its link to a healthy switch while 16 others were dead. Its results named that switch for as long as the cut lasted.

**Cause.** A ping listed only the first 16 overdue switches.

**Fix.** It lists all. The limit is now on what the peer probes for one ping, and switches that the peer misses too do not count towards it. A link whose last answer was slow was never asked about either, and now is.

**Cost.** About two bytes for each dead switch in 15 pings a second.

**Test.** `TestimonyTest.DeadSwitchesDoNotHideABrokenLink`.
