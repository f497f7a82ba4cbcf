# A backup without history could replace the last copy

**Found by** a model that read the code, after an independent model tester had found the case with history.

**How it showed.** `backup --no-history` replaced any backup. A store that was begun on empty disks replaced the lost store's backup, if that had no history.

**Cause.** Both checks were part of fetching the history, and looked only at the old file's segments.

**Fix.** A backup's header has its store's lineages, and `backup` replaces only a file of the same cluster that shares one. A file of an earlier release has none, and goes by its cluster and its segments. With `--no-history`, a file that has history is replaced only after the planners have given all of theirs.

**Tests.** In `tests/history_test.py`, `test_a_new_store_replaces_no_backup_that_lacks_history` and `test_a_backup_never_replaces_the_last_copy_of_some_history`.
