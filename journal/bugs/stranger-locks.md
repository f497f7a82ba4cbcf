# Any local user can block `up` and `down`

**Found by.** The `t-operator` tester, an independent model.

**How it showed.** Another user's `flock` on the folder made `down` wait for ever. A read lock on `etcd-0/lock` kept that member from starting.

**Cause.** Both locks need only the right to read, and `LockHolder` counted read locks.

**Fix.** Commands take turns by a file that only its owner can open, and delete it afterwards. Where it cannot be made, as on a full disk, they lock the folder as before. `LockHolder` sees only write locks, and a lock file that a reader holds is replaced by a private one. The cost: a command of an earlier release does not wait for one of this.

**Test.** `test_locks_that_any_user_can_take_hold_up_nothing` in `folder_test.py`.
