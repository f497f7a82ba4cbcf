# A token that may make no dry run could block all dry runs

**Found by.** The independent model tester `limits` (`refused_dry_run_blocks_others`).

**How it showed.** Four requests that were slow to compile took all the places for minutes.

**Cause.** The token's limit was checked only after compiling.

**Fix.** Such a token is refused before its body is read.

**Test.** `RightsTest.ACustomersDryRunIsRefusedBeforeItsBodyIsLookedAt`.
