# One deleted interface stopped the reading of all others

**Found by** the independent model tester `inputs`.

**How it showed.** A flood on the remaining interface gave no row and no alert.

**Cause.** The switch reopened all of its interfaces or none.

**Fix.** A running switch reopens those that it can. The others keep it missing, with lower bounds, and are opened when they are back. At its start it still refuses any that it cannot read.

**Test.** `LiveSource.GoesOnWithoutAnInterfaceUntilThatIsBack`. It failed before the fix.

**Left.** The rest of the window in which an interface goes or comes back is not read.
