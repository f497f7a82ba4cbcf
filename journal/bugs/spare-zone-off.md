# A cluster with zones left no room for the loss of one

**Who found it.** A review of the manual against the brief.

**How it showed.** `spare_zone` was off unless it was set, so the planner could admit more than the other zones serve, while `status` exited with 0.

**Cause.** The default took no account of zones.

**Fix.** `init --zone` turns it on, unless its `--config` file says `false`. Existing cluster files spell the setting out, and stay as they are.

**Test.** `tests/init_test.py`.
