# Packets that passed two captured switches counted twice

**Found by** the independent model tester `inputs` (`transit_counts_twice`).

**It showed** as `exact` 18,000 for 12,000, with no `[core_ports]`.

**Cause.** The check for twins looked at one capture at a time.

**Fix.** The captures' samples are compared, and the refusal points to `[core_ports]`. See [the design](../capture-copies.md).

**Tests.** `RepeatCheckTest.SwitchesThatShareTheirPacketsAreRefused`. The tester's script exits 0, with and without `--control`.
