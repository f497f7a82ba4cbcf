# A planner that was cut off called every new token invalid

**Found by** the independent model tester `clients`.

**How it showed.** It answered 401, so commands tried no other planner.

**Cause.** A watch that hears nothing looks like one on a quiet store.

**Fix.** The planner reads from the store once a second. After three seconds without an answer, an unknown token gets 503.

**Test.** `ChangeLogTest.APlannerThatIsCutOffDoesNotCallAnUnknownTokenInvalid`. It failed before the fix.
