# A removed switch exited while a long `previous` still needed it

**Found by.** The independent model tester `record` (`removed_switch_leaves_too_soon`).

**How it showed.** The result after the removal named the switch as missing.

**Cause.** It left once its plans were deleted, which allows only for short windows.

**Fix.** It also waits for as long as its long tables are kept. Keeping the plans for up to eight hours would have filled the store.

**Test.** `test_a_removed_switch_stays_for_a_long_previous`.
