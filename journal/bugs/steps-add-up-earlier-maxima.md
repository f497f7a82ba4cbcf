# Steps added up an earlier version's maxima

**Found by** an independent model tester (bills).

**How it showed.** A query with a table had `peak = max(net.len)`, and an edit dropped that column. `history --step` of the time before the edit gave the sum of the maxima as `exact`, with no notice.

**Cause.** The command cannot compile an earlier text without its table, so the running version's rules stood in. Those listed only the columns that do not add up, and any other was taken for a sum.

**Fix.** The planner also lists the columns that do, and only those are added up.

**Cost.** In such a query, a sum that an edit has dropped or renamed is left out too, with a notice.

**Test.** `StepRules.AnotherVersionsRulesAddUpOnlyTheSumsThatItHas`.

## Still open

If an edit of such a query turns a maximum into a sum of the same name, the earlier maxima are added up. So are all values of a removed query with a table, with a notice. The cure is for a planner to keep each version's rules.
