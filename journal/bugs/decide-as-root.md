# `etcd --start-alone`, typed by root, left files that the service could not read

**Found by** an independent model tester of the operator's tools (`decide_as_root`).

**How it showed.** etcd began a new log segment as root. Back under its unit, the member ended at every start.

**Cause.** Nothing compared the user with the folder's owner.

**Fix.** `--start-alone` and `--trust-disk` are refused for any other user than the folder's owner, with the `sudo -u` to use. A plain start was left alone at first, as `restore` gave a folder to the owner of the one above, and a deployment that root runs must still start after that.
The reviewer of that fix showed that root's plain start did the same harm (`root_guard`). Now it is refused too. The member's user is the owner of its lock,
which `host` makes, or else of its disk. `restore` leaves a disk that root has run to root.

Dropping to the owner's id was not tried: it would clear the signal by which a guard follows its `host`.

**Cost.** To move a deployment from a service user to root, `chown -R` its folder.

**Test.** `test_root_starts_no_node_in_another_users_cluster`, `test_root_starts_no_guard_on_another_users_disk` and `test_a_member_that_root_runs_in_a_users_folder_stays_roots`. The script cannot judge a refusal.
