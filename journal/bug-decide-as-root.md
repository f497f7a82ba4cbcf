# `etcd --start-alone`, typed by root, left files that the service could not read

**Found by** an independent model tester of the operator's tools (`decide_as_root`).

**How it showed.** etcd began a new log segment as root. Back under its unit, the member ended at every start.

**Cause.** Nothing compared the user with the folder's owner.

**Fix.** `--start-alone` and `--trust-disk` are refused for any other user than the folder's owner, with the `sudo -u` to use. A plain start is not refused: `restore` gives a new folder to the owner of the one above, and a deployment that root runs must still start after that. So that case is **open** (`root_guard`, by the reviewer of this fix), with `test_a_guard_that_root_starts_leaves_its_owner_a_readable_disk`.

**Test.** `test_root_starts_no_node_in_another_users_cluster`. The script cannot judge a refusal.
