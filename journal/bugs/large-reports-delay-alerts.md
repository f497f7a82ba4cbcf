# Large results with alerts off delayed all alerts

**Found by.** The independent model tester `stress` (`large_results_delay_alerts`).

**How it showed.** With 32 reports of 40,000 rows, another query's events fell behind by 4 s in each window.

**Cause.** The alerter parsed each large result before it looked at the label.

**Fix.** It looks for the label first. Large results that do raise alerts are still judged one at a time.

**Test.** `AlerterTest.ALargeReportHoldsUpNoAlert`.
