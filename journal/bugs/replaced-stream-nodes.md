# Results stopped for good once all stream nodes were replaced

**Found by** the `changes` and `record` testers, both models.

**How it showed.** Both stream nodes were killed, removed and replaced, as the on-call page says. No running query ever had a result again.
A query added later stopped after 100 windows.

**Cause.** Only the members of a window were in line for its results, and results commit in order. And listing stopped for all queries
once one had 100 windows open.

**Fix.** A result that is two windows late passes to the nodes that were members two windows ago, and so keeps following the membership.
If its owner has left, the query's name picks another. Appending the new nodes to the old line was the first idea, but behind 64 dead
nodes they would wait for a minute.

Each query is now listed by itself, up to 100 windows past its own oldest open one. Only a backlog that spans over 100 plans still holds up
the others, as a node keeps those plans in memory.

**Tests.** `PendingResultsTest.NewNodesGiveTheResultsThatLostOnesOwed` and `AQueryThatIsFarBehindHoldsUpNoOther`.
