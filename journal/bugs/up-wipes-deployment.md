# A refused `up` deleted another cluster's etcd disks

**Found by** the `operator` tester. `up` in a stopped deployment's state folder said that the folder held another cluster's store,
after it had deleted all three disks. A second `run` did the same.

**Cause.** A folder counted as taken only by a cluster file or a held lock. `up` wrote its own file, its guard refused the disk, and
the clean-up deleted every `etcd-N` that the new file named.

**Fix.** A store is deleted only if its `cluster-id` names the folder's cluster, and a new cluster checks that before it writes anything.
We then read every call that deletes, replaces or signals, and found the same mistake in five more places:

- A guard adopted a store whose `cluster-id` was missing or unreadable.
- `down --purge` deleted a deployment's cluster file.
- `restore` replaced a cluster file that it could not parse, and wrote its own beside another cluster's disks.
- `backup` replaced any regular file.
- `run --dir` did not take its turn with `up`, so each could clear the other's new cluster.

`--out`, `--stats`, `gen` and `certs` write to names that the user gives for that purpose, and are unchanged.

**Cost.** A `data` folder that was copied without `cluster-id` is refused until that file is written.

**Tests.** `tests/folder_test.py`, and `EtcdFolderTest.AStoreWithoutAMarkIsNotAdopted`.
