# The page left out an alert that was open but in doubt

**Found by** an independent model tester of the clients.

**How it showed.** It said that no alert had fired while the switches were down, and gave a duration of 4 s for an attack of 25.

**Cause.** It went by the last window with a row, and not by that of the alert's end.

**Fix.** It goes by the end's window, and marks the duration as a lower bound if the key was ever in doubt.

**Test.** `test_an_alert_that_was_open_but_in_doubt_is_listed`.
