# A larger switch refused queries that a smaller one admitted

**Who found it.** Sweeps over small switches, for [another bug](kept-room-unused.md).

**How it showed.** 128 queries fitted in 10,000 bits a stage, and 25 were refused in 11,000.

**Cause.** A request keeps room for all its queries only if their coarsest counts fit. Here those did not, so counts filled the registers.
The other queries could run as mirrors, which need one counter each, but only if the counts happened to leave that much. We had guessed at the bisection, wrongly.

**Fix.** If the coarsest counts do not fit, room is kept for each query's form with the fewest register bits. None is now refused from 8,000 to 12,000 bits.

**Test.** `PlannerTest.LargerSwitchesRefuseNoMoreQueries`.
