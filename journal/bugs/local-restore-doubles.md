# A local `restore` started a switch beside the one that it had replaced

**Found by** the `t-operator` tester, a model (`local_restore_doubles`).

**How it showed.** After `backup`, `node rm switch s1`, `node add switch new` on the same capture and `restore`, both ran. `exact` totals counted the link twice.

**Cause.** An earlier fix made `restore` keep the folder's cluster file. `up` starts every switch in it, and one that the plans lack joins.

**Fix.** `restore` takes the switches that the backup's file lacks out of the folder's, and names them. One that has since taken another's source gets its old entry back.
Dropping only those that share a source would miss a replacement on another interface.

The first version only took switches out. So a later backup, restored next, had a member that nothing started. The `r-store` tester, a model, found that (`restore_twice`).
The file now gets the backup's whole list, with the folder's edits to each entry.

**Cost.** A switch that was added to a local cluster after the backup must be added again, like a query.

**Test.** `test_a_restore_starts_no_switch_beside_the_one_that_it_replaced`.
