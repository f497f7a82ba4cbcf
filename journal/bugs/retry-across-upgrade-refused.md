# During an upgrade, a repeated request for a revised template was refused

**Found by** an independent model tester of the upgrade.

**How it showed.** A planner of the other release answered that the id was already used, though the query ran.

**Cause.** Our own [fix of the templates](downloads-hide-slow-connections.md). A receipt has a hash of the stored text, which now includes the template.

**Fix.** The hash leaves out a template that the compiler wrote in.

**Test.** `ConflictTest.AReceiptOfTheLastReleaseAnswersForARevisedTemplate`. It failed before the fix.
