# A new label made a running query coarse

**Found by** the model tester `t-core`.

**How it showed.** In a cluster that had reserved its quarter, 13 of 28 whole queries became late when they were given a label. In the next surge
some named no rows, against about 200 a window without the label.

**Cause.** A new version was priced from training alone, while the running one's reservation had shrunk to its live usage. The difference did not fit,
so all of the query became late.

**Fix.** If only a whole query's labels change, the new version is a copy of the running one, with its room and measurements. Any other new version
that does not fit at its trained price is priced again: the running version's reservation, plus what training says that the new one takes beyond the old.
That price can be too low if the steps are quite different. It then follows the usage, like any other.

**Tests.** `PlannerTest.ANewVersionThatTakesNoMoreStaysWholeInAFullCluster`. The tester's script now has 0 of 28 coarse.

**Left as it is.** A version with other steps is sized from training, as a query that was added later. One that needs more than is left is late as a whole, and its verdict says so.
