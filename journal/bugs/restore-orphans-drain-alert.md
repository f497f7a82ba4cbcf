# A `switch-drained` alert got no `end` after a restore

**Found by** a model that read the code.

**How it showed.** An alert for a switch that the policy had drained since the backup stayed open at its receivers.

**Cause.** Those alerts have a key of their own, which the planners' copy of the open alerts left out.

**Fix.** The copy includes that key, and ends are owed to it like any others. With `[drain] after`, the leader reads it at each beat, and so announces them.

**Test.** `RestoredTest.ADrainThatBeganSinceTheBackupGetsAnEnd`.
