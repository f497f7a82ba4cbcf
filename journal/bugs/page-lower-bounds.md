# Alerts showed lower bounds as plain counts

**Found by.** An independent model tester, who tried the page in Chromium.

**How it showed.** With a switch down, both alert panels lacked the ≥.

**Cause.** Events did not say whether their values were exact.

**Fix.** Events and alerts have `exact`. An alert that an earlier release stored counts as not exact until its next event.

**Test.** `test_alerts_show_lower_bounds_as_such` in `web_test.py`.
