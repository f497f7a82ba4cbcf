# A cluster with zones left no room for the loss of one

**Who found it.** A review of the manual against the brief.

**How it showed.** `spare_zone` was off unless it was set, so the planner could admit more than the other zones serve, while `status` exited with 0.

**Cause.** The default took no account of zones.

**Fix.** `init` turns it on, unless its `--config` file says `false`. It does so without zones too, where the setting has no effect until the cluster gets some. A cluster file that has zones and lacks the setting has it on.

**What cannot be fixed.** Earlier releases wrote `spare_zone = false` by default, in the same bytes as for an operator who chose it. Overriding that would cut the reservations of running queries in an upgrade.

**Tests.** `ZonesTest.AFileWithThemLeavesRoomUnlessItSaysOtherwise` and `tests/init_test.py`.
