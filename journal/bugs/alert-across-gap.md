# Two attacks an hour apart in a capture became one alert

**Found by.** A new independent model tester of the clients (`alert_across_gap`).

**How it showed.** The alert fired through the silence, and the silence counted towards the start hold.

**Cause.** A replay skips a long silence, so no result said that the key was absent.

**Fix.** Skipped windows count as absence. The `end` comes with the first result after them. A first test of the rule for removals asserted the old behaviour, and was changed with this fix.

**Test.** `AlerterTest.ASilenceThatIsSkippedClearsAlerts`.
