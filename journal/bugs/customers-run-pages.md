# `query run` with labels raised alerts

**Found by** an independent model tester (tester25).

**How it showed.** A token with a label must give `query run` a whole query, and that query's rows fired at Alertmanager.

**Cause.** Only the shorter forms were given `alerts = "off"`.

**Fix.** A whole query gets that label too, unless it sets `alerts` itself.

**Test.** `ExpressionTest.AWholeQueryRaisesNoAlertsUnlessItSaysSo`.
