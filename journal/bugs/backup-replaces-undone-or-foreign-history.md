# A backup still replaced the last copy of some history

**Found by** an independent model tester of the fixes (`backup_replaces_last_copy`).

**How it showed.** A lone planner lost a segment that a restore had undone, or all nodes started on empty disks. The next `backup` succeeded, and replaced the only file that had those results.

**Cause.** [The first fix](backup-replaces-last-copy.md) read the old file only if the store knew of a loss. The store knows neither which undone windows were ever archived, nor anything about an earlier store.

**Fix.** `backup` reads the old file whenever it saves history. It refuses if a segment there is of another store, or has unexpired undone windows that the new file lacks.

**Tests.** `test_a_backup_keeps_the_last_copy_of_undone_history_and_of_a_lost_store` in `tests/history_test.py`.

**Still open.** `status` does not count lost undone windows, and nothing is compared if the old file has no history or `--no-history` is given. Each has a `KnownBug` test.

**Since then.** Both were mended: see [lost undone windows](lost-undone-windows.md), and `test_a_new_store_replaces_no_backup_that_lacks_history`.
