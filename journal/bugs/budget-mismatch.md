# Nodes could disagree about the budget

**Who found it.** The independent model tester `stress`, after a review had suspected it.

**How it showed.** With `budget` raised only in the planner's file, six queries were admitted whole, and two thirds of their results were throttled. Nothing said why.

**Cause.** Each node worked its share out from its own file.

**Fix.** The plan carries the share, and the leading planner sets it from its file. Stream nodes and the other planners follow the plan.

**Test.** `ClaimedTuplesTest.ANodeHasThePlansShareWhateverItsOwnFileSays` and `ReplanTriggerTest.TheLeaderPutsItsShareOfTheBudgetInThePlan`.
