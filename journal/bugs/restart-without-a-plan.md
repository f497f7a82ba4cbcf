# A switch that was restarted without a plan filled its disk

**How it showed.** In an upgrade to a build that was broken on purpose, a switch was rolled back to a program that could not read the plans. `node restart` never ended, and the switch's log grew to 26 GB in minutes.

**Cause.** After a minute the new process stops its loop, and it did so with `kDeadlineExceeded`. The wait for a plan takes that code for its own timeout, logs a notice and waits again, which a stopped loop ends at once.
So any restart while no planner or stream node answers did the same.

**Fix.** The loop stops with `kUnavailable`. The restart is called off, and the old process goes on. `restart_test.py` shows it, under a limit on the log's size.
