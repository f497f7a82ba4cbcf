# `down` during `up` left the cluster running

**Found by** the `operator` tester. `down` said "Stopped the cluster", and `up` went on to start all ten nodes.

**Cause.** `down` did not take the folder's lock, as `up` and `restore` do.

**Fix.** It does.

**Cost.** `down` waits for an `up` that is stuck, until that gives up or is interrupted.

**Test.** `FolderTest.test_the_commands_of_a_local_cluster_keep_to_their_own`.
