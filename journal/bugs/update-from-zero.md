# No `update` followed a first value of 0 or null

**Found by.** Lead 7 of the round's list, from reading; then shown by a new model tester (`no_update_from_zero`).

**How it showed.** An alert that began with a lower bound of 0 kept that value for five minutes.

**Cause.** Only a value above 0 could double.

**Fix.** Any rise from 0 or null counts as doubling.

**Test.** `AlertRulesTest.AValueThatBeganAsZeroOrUnknownIsUpdated`.
