# One length on a renamed `net` column grouped a whole IPv6 /24

**Found by.** An independent model tester.

**How it showed.** With `victim = net.dst` and `group_alerts_by = "victim/24"`, attacks on two IPv6 networks had one alert.

**Cause.** The check for a length for each IP version went by the column's name.

**Fix.** The check follows the column back to its field. A query that is already stored keeps running as it is.

**Test.** `AlertRulesTest.OneLengthIsRefusedForARenamedColumnOfBothVersions`.
