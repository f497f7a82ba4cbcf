# A percentile left out the time without results

**Found by** an independent model tester (samples).

**How it showed.** After a query was removed, its 95th percentile was an `exact` 20,000 from 3 of 13 steps, where the truth was 200,000. A `--total` from before the cluster began was cut short as silently.

**Cause.** `RollUp` began at the first result and ended at the last, and nobody told it what was asked.

**Fix.** The history's first page gives the time that should have results. A percentile counts the lacking steps as unbounded, by their number alone, and the command names what is covered. A question's answer has `begins`, which the commands and the page show.

**Cost.** A percentile from before a query's start is degraded, so the operator has to ask for the covered time.

**Test.** The random test of `StepRules`, `PastRoutesTest.TheFirstPageSaysWhichTimeShouldHaveResults` and `AgentTest.SaysIfTheClusterBeganLaterThanWasAsked`.
