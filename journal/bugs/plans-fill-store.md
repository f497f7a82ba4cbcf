# Plans filled the store, and results never returned

**Found by** the `t-operator` tester, a model (`plans_fill_store`).

**How it showed.** Queries changed while no stream node ran, until the store was 90% full. The nodes returned, and results did not.

**Cause.** A plan is deleted once its windows have their results. A crowded store took only the results of the 16 windows after the floor,
and the floor stood still, as the results were within their retention and their cap.

**Fix.** In a crowded store each sweep records the settled mark, and results may run 16 windows past that. So they come only as fast as a planner deletes.
Counting from the settled mark itself would fill the store while no planner runs.
A crowded store also takes no new query, or the plans would reach etcd's own limit. Removals and changes of nodes still pass.

**Cost.** `query add` gets 503 while the store is crowded. There is one more key, `swept`.

**Tests.** `JanitorTest.ACrowdedStoreTakesNoNewQueryAndLetsResultsFollowTheSweeps`, `CommitterTest.ACrowdedStoreGetsTheResultsThatKeepItsOldestWindowsFromBeingDeleted`.
