# Transit counts twice during the upgrade from 0.8.0

**Found by** an independent model tester (taps). It is open.

**How it showed.** 0.8.0 had found a forgotten core port. From the stream nodes' upgrade until the last switch's, its packets counted twice, in `exact` results.

**Cause.** The samples have a new form. A new stream node cannot read the old one, and a new switch sends none before level 4.

**What was done.** The changelog had put the start at the first switch's upgrade. It now says to list such ports first.

**Test.** None, as it takes two releases.
