# The page folded a live attack behind finished or suspected ones

**Found by** the independent model tester `page`.

**How it showed.** Only a newer line showed, which said `cleared` or `suspected`.

**Cause.** Each query's few lines were chosen by time alone.

**Fix.** Firing and certain alerts are chosen first.

**Test.** `DoubtTest.test_a_live_attack_is_not_folded_behind_newer_ones`. It failed before the fix.
