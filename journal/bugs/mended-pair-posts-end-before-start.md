# Two webhooks that are mended at once can get an end before its start (open)

**Found by** an independent model tester of the fixes.

**How it showed.** One had answered 503 and the other 400. The first then got the `end` that the second had refused, before that alert's `start`.

**Cause.** By reading, our fix for two mended webhooks joins the earliest position with the refused events of both, and those go first.

**Fix.** None was tried yet.

**Test.** None yet.
