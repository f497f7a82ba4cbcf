# Steps added up minima, ratios and distinct counts

**Found by** an independent model's check of the promises.

**How it showed.** `history --step` summed every value column, and called the sums exact.

**Cause.** A result does not say how its values were computed.

**Fix.** `api/step_rules.h` works out from the query which columns are linear in counts and sums of packets. The others are left out with a notice, and a query with no such column is refused. The planner does this for the running version, and the command reads earlier versions from the log of changes.

**Cost.** If an earlier version's text or table is gone, the running version stands in. With neither, the command says that it takes all values for sums.

**What failed.** Marking such columns in each result would have been simpler to read, but would not have covered the 90 days that are stored already.

**Test.** `StepRules.OnlyCountsAndSumsOfPacketsAddUp` and `RollUp.RefusesAQueryWithNoSum`.
