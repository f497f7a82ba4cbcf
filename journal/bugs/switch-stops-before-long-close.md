# A drained or removed switch stopped before its long window closed

**Found by** an independent model tester, after [long windows began to count such switches](long-window-loses-a-member.md).

**How it showed.** A removed switch exited after about 20 windows, and `drain` told the operator to stop one after the next short result. The long result then named it missing.

**Cause.** Neither allowed for the long window that was open.

**Fix.** `drain` names the end of the open long windows. A removed switch stays for the last result that reads it. At first it went by the clock, which [was not enough](removed-switch-exits-unread.md).

**Tests.** `test_a_drain_names_the_end_of_the_open_long_window` and `test_a_removed_switch_exits_after_the_open_long_window` failed before.
