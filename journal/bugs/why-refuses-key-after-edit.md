# `query why` refused a victim's address once a table was edited

**Found by.** The independent model tester `clients` (`why_refuses_key_after_edit`). Another tester found that a customer's name alone was taken for a site, and was certainly `absent` (`why_customer_says_absent`).

**How it showed.** For any window before the edit, it demanded the customer and the limit too.

**Cause.** Only looked-up columns could be left out, and only the plan knew which those were.

**Fix.** [Any column may be left out](history-key-drops-alerts.md), and a value is tried in each column that can hold it.

**Test.** `PastRoutesTest.AKeyMayLeaveOutColumns`.
