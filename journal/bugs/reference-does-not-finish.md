# `reference` does not finish on a bag joined to itself

**Found by.** The property tests (K25). It showed again on harsh seeds 30001 to 32500, where the evaluator had taken 51 GB after four minutes.

**Cause.** The true answer grows with the cube of the packets, and nothing limited the rows that a join makes.

**Fix.** The joins of one pass may multiply rows up to `--memory`. Past that the command ends with an error that names the join's columns.
The property tests leave out such a seed, and count it.

**Cost.** A join whose rows only stream into a `reduce` counts as if they were kept, so it may need a larger `--memory` than it uses.

A surge whose distinct counts lie near their thresholds was [another matter](reference-near-thresholds.md).

**Test.** `EvaluatorTest.AJoinThatMultipliesRowsPastTheMemoryIsAnError`.
