# Root's `up` or `restore` breaks a user's local cluster

**Found by.** The `t-operator` tester, an independent model.

**How it showed.** The new nodes ran as root and refused the owner's. Results stopped, and the owner could neither stop nor start the cluster.

**Cause.** Nothing checked whose cluster the folder held.

**Fix.** `up`, `restore` and a local `node add` refuse, and change nothing, if the first etcd member's lock is another user's. The cluster file would be a worse witness, as root's editor may replace it. Root can still run `down`. The tester's script for `restore` expects that command to succeed, so it now stops at the refusal.

**Test.** `test_root_starts_no_node_in_another_users_cluster` in `folder_test.py`, which compares every file.
