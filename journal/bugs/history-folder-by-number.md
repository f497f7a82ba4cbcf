# A planner's archive was known only by its number

**Found by** the independent model tester `keeping` (`other_cluster_wipes_history`, `dropped_planner_loses_history`, `history_restored_nowhere`).

**How it showed.** A test cluster's planner, started in another cluster's `--dir`, deleted that cluster's history. Deleting planner 0's entry from the cluster file made the other two lose theirs. And `restore --planner` reported success for a folder that no planner read.

**Cause.** The folder was `history-N`, where N is a place in the cluster file, and nothing in it said whose it was. Expiry deleted old files of any lineage.

**Fix.** A mark in the folder names the cluster and the planner's address. A planner looks for its own mark first, then for a folder that no listed planner can have, and refuses another cluster's. `restore --planner` refuses a `--dir` where that planner has no folder.

Folders of earlier releases have no mark, and marking one on sight could give it to the wrong cluster. So it is marked only once the store knows all its files, and expiry never deletes a file that the store does not know.

**Cost.** The files of a store that was lost and never restored stay until an operator deletes them.

**Tests.** `HistoryFolderTest`, `ArchivesTest.TheFilesOfAnotherStoreAreNeverDeleted`, and `test_a_backup_alone_brings_the_history_back` in `tests/history_test.py`.
