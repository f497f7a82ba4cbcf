# Relabelling a query handed its open alerts to the new customer

**Found by.** [An earlier review](relabelled-query-leaks.md), which only documented it.

**How it showed.** The new customer's token got updates and ends of the old customer's alerts, and the old one never got an end.

**Cause.** Open alerts took the labels of each new result.

**Fix.** They end as `relabelled`, under the old labels, if `customer` changes or a label that any token is limited to. The alerter's commit of a relabelling checks that it knows every token. My first idea was to end them at any change but one of `severity`. That would page again for labels that only describe a query, such as the scenarios' `revision`.

**Test.** `HandOverTest.AnAlertStaysWithItsCustomerAndOutlastsOtherLabels`, `AnyLabelThatLimitsATokenHoldsItsAlerts`.
