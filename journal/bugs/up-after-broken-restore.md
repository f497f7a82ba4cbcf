# After an interrupted restore, `up` founded an empty store

**Found by** an independent model tester of the operator's tools (`up_after_broken_restore`).

**How it showed.** `restore` into an empty folder was ended halfway. `up` then said that the cluster was ready, with only its first queries.

**Cause.** The restore writes the cluster file first, and a cluster file without a store is a new cluster to `up`.

**Fix.** A mark exists from before the cluster file until the store is in place, and `up` refuses while it does.

**Tests.** `test_a_backup_alone_brings_the_history_back` in `tests/history_test.py`.
