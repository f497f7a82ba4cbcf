# Steps dropped rows that share a key

**Found by** an independent model tester (samples).

**How it showed.** `history --step` billed 1,200,000 bytes of 2,040,000 as `exact`, for a query that maps hosts to customers after its `reduce`.

**Cause.** The check that kept an `affected` entry from counting twice also skipped every row of a key but the first.

**Fix.** All rows are added. An entry bounds each row and not their sum, so a key in doubt has an open end unless the query's steps prove that keys do not repeat.

**Cost.** Such a query's steps have no upper bound where a window was in doubt.

**Test.** `StepRules.RandomQueriesStepsAndPercentilesAreTheSumsOfTheirPackets`, which adds up the packets itself, and `RollUp.AKeyInDoubtMayHaveMoreRowsUnlessTheQueryRulesThatOut`.
