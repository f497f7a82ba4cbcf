# A stream node that was added after the backup ended at the restore

**Found by** an independent model tester of the operator's tools, as a lead.

**How it showed.** It exited with 2, which its unit does not restart.

**Cause.** After a restore a node starts over. This one had its address only from the plans, which no longer listed it.

**Fix.** It keeps its address, and asks to join.

**Test.** `test_a_stream_node_that_was_added_after_a_backup_joins_again`.
