# After a restore, switches kept a plan that it had undone

**Found by** the `t-operator` tester, a model.

**How it showed.** A query was removed, and a restore brought it back while the switches stayed up. Once two planners were down, every result named a healthy switch.

**Cause.** A switch kept the undone plan among those that it had loaded. That plan began later than the true one, so the switch freed the true one in every window,
fetched it again, and counted under the undone one if the fetch was slow.

**Fix.** A new list of plans drops the loaded ones that it no longer has.

**Test.** `PlanSubscriberTest.FollowsARestoredStoreBackToLowerRevisions`.
