# Two webhooks that are mended at once can get an end before its start

**Found by** an independent model tester of the fixes.

**How it showed.** One had answered 503 and the other 400. The first then got the `end` that the second had refused, before that alert's `start`.

**Cause.** By reading, our fix for two mended webhooks joins the earliest position with the refused events of both, and those go first.

**Fix.** A refused event records its place in the log. A successor drops those that the log will bring again, and sorts the rest.

**Test.** `UrlEditsTest`, with 100 seeds. It fails without the fix. The case was not run on real processes.
