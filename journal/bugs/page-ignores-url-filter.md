# History ignored a filter from the URL

**Found by** the independent model tester `page`.

**How it showed.** After going back, it said that no attack matches.

**Cause.** Only typing drew the list again.

**Fix.** A changed filter does too. With a filter, the list also says if some keys were too many to list.

**Test.** `DoubtTest.test_history_follows_a_filter_in_the_url`. It failed before the fix.
