# Long labels stopped all alerts for good

**Found by.** The `clients` tester, an independent model (`alerts_jam`).

**How it showed.** 1,000 alerts of a query with 16 kB of labels made a record that the store refused. It was tried again every second, in silence, and nothing was deleted any more.

**Cause.** Every event repeated the labels, and the limit of 200 kB left them out. Values that grew after their alert began had no limit either.

**Fix.** A record holds its labels once. Earlier records still read. Values may grow to 400 kB in all, so a query's state and events always fit in one transaction. A failed commit is logged, and health reports alerts that lag.

A compressor with a longer memory would also have done, but needs a second format to be told from the first.

**Test.** `AlerterTest.AThousandEventsWithTheLongestLabelsAreStored`, `AlertRulesTest.ValuesThatGrowStayWithinWhatTheStoreTakes`.
