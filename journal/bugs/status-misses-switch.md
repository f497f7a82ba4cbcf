# `status` exited with 0 while a switch was missing from every result

**Found by.** The `clients` tester, an independent model (`status_misses_switch`).

**How it showed.** The switch ran, with a wrong clock.

**Cause.** `status` judged by the processes alone.

**Fix.** It also reads four results of the latest window. Neither it nor the API names a switch by results that are old.

**Test.** `status_test.StatusTest.test_a_switch_that_runs_but_is_missing_from_results_is_named`.
