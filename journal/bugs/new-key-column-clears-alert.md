# New key columns cleared a query's alerts

**Found by.** The independent model tester `clients` (`new_key_column_clears_alert`).

**How it showed.** Adding an IPv6 prefix turned `ip.dst` into `net.dst`. The old alert ended as `cleared`, a window after the new one began.

**Cause.** A key with other columns counted as certainly absent.

**Fix.** It ends at once as `regrouped`, before the new starts.

**Test.** `AlertRulesTest.AnAlertEndsUnderADegradedVersionWithOtherKeys`, which used to demand `cleared`.
