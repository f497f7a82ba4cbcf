# A bridge with its port, or two names of one card, counted each packet twice

**Found by** the independent model tester `inputs`.

**How it showed.** 1,000 frames were an `exact` 2,000.

**Cause.** Only the names of interfaces were compared.

**Fix.** A switch refuses two interfaces with one index, and one that lies below another. If a port is added later, it drops that window and stops reading until the operator picks one.

**Test.** `LiveSource.ReadsNoFrameByTwoInterfaces`, which failed before the fix.

**Not taken.** Treating it as a doubt would leave the doubled counts as false lower bounds.
