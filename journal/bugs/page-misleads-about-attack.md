# The page misled about an attack in six ways

**Found by** an independent model tester (page).

**How it showed.** It blamed a missing switch for early alerts, listed an early suspicion a window too soon, and went back to an alert's first values as it ended. Estimates lacked their ranges, the entry for other keys was called "all keys", and a group's graph drew the threshold.

**Cause.** Each view took the simplest reading of a field.

**Fix.** Early alerts are marked and timed by `since`, the page remembers each alert's last values, an estimate has its narrowest entry's bounds beside it, and a group adds up its suspects' own bounds.

**Cost.** A page that is opened while an alert ends still has only its last event's values, with their time.

**Test.** `test_an_early_or_ending_alert_and_an_estimate_are_shown_for_what_they_are`.
