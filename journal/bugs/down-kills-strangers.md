# `down` killed processes that were not the cluster's

**Found by** the `operator` tester. With a mistaken `--dir`, `down` killed a program that held a lock in that folder's `locks/`.

**Cause.** Holding any lock there counted as being a node.

**Fix.** The lock must have a node's name, and its holder's command line must be that role's, with the folder's own cluster file.
An etcd server is known by its folder's `cluster-id`. A process that is ending has no command line but still has its locks, so `down` waits for it.

**Cost.** `down` no longer kills a deployment's nodes, which their supervisor restarted anyway.

**Test.** `FolderTest.test_down_signals_no_other_program`.
