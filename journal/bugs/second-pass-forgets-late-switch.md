# A run's second pass never asked a late switch again

**Found by** the property test of [slow switches](../slow-switches.md), in about one seed of 100.

**It showed** when one switch had only a part of the windows that a query reads, and another answered late. The result named only the first as missing, but its suspects left out the late one's packets.
So a true suspect was absent though `suspects_complete` was set, or a key was suspected that is no row. Rows and bounds were right.

**Cause.** Both passes gave the late switch up, but its answer brought it back only for the pass that had asked. It took an answer over 0.6 s late, which was rare until rounds went on after 0.2 s.

**Fix.** Any answer lets the second pass ask the switch again.

**Test.** `Results.HoldTheTruthWhenRunsGoOnWithoutLateSwitches`, seed 108.
