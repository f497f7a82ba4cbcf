# Four commands left no trace in the log of changes

**Found by** the independent model tester that listed the known bugs.

**How it showed.** `changes` said nothing of `restore`, `set-time`, `node restart` or `node revoke`.

**Cause.** Only the API wrote the log, and these go to the store or the nodes directly.

**Fix.** A revocation is logged in its own commit. `set-time` and a restart have no commit, so they are logged first, and do nothing if that fails. `restore` leaves a key in the store that it makes, and the first planner to start trades that for an entry.

**Tests.** New assertions in `KeysTest.test_a_revocation_outlasts_a_restore_with_every_node_stopped`, `ClocksTest.test_every_host_boots_hours_ahead` and `test_longer_windows_stay_exact`.
