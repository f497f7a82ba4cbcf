# A missing switch took the lower bounds from sums

**Found by.** The independent model testers `language` (`customer_sums_lose_lower_bounds`) and `record` (`hourly_sum_has_no_rows`, a known issue).

**How it showed.** Totals by customer were `null`, and an hour's bytes had no row.

**Cause.** Both sums seemed able to wrap around. The row for unknown keys had the most copies and the largest value at once, and an hour at the assumed packet rate passes 2⁶³ by itself.

**Fix.** Relations carry what each column can add up to over all rows (`bounds/totals.h`), also for mirrored packets and for `earlier`. For long windows, a field's sum is assumed to stay under 2⁶². No lower bound is sound without some such assumption, and the tester's idea of a rate for each switch would assume more.

**Test.** `PastTest.SumsOnTheStreamSideKeepTheirLowerBoundsWithoutASwitch` and `LongWindowsTest.AnHoursBytesHaveALowerBoundThoughASwitchWasDown`.
