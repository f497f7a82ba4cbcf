# The manual's baseline query missed every flood on a quiet host

**Found by** the independent model tester `use`.

**How it showed.** A jump from 40 to 5,000 packets a second gave no row.

**Cause.** An inner join dropped hosts that had no earlier row.

**Fix.** It is a `left join`. The manual says what happens in the first minute, and once a flood is its own baseline.

**Test.** `StockTest.TheManualsBaselineFindsAFloodOnAQuietHost` runs the manual's own text. It failed before the fix.
