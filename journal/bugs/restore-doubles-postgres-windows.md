# After a restore, PostgreSQL had two results for a window

**Found by** the independent model tester `services` (`restore_doubles_windows`).

**How it showed.** Fifty windows each had their exact row, and also lay in a new row that named every switch as missing.

**Cause.** The windows since the backup come as one stretch, under its last window, and only that window was checked for a conflict.

**Fix.** The insert shortens a stretch to the windows after the query's row before it. It also leaves out a result that lies inside an existing stretch, which is the same mistake the other way round.

**Cost.** Each result takes one more look-up in an index.

**Tests.** `test_a_restore_gives_no_window_a_second_result` in `tests/outputs_test.py`.
