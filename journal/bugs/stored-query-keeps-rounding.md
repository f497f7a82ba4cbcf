# A stored query could change its rounding within one version

**Found by** reading, after [the rounding of rates](bits-per-second-wrong.md) was changed.

**How it showed.** A query that the last release had planned went on rounding too soon, and `query add` called it unchanged. It could take on the new rounding whenever it was split again, and got no new version if only the switches' part differed.

**Cause.** A query's meaning was a hash of its steps before rates are turned into counts.

**Fix.** The meaning also says whether the query computes with a fraction, so the two roundings count as two queries. At protocol level 2 the leading planner gives such a query a new version. That waits for the level because a new version has no past below it, and an older planner could undo it. A query with a scheduled change is left to the next planner that leads.

**Test.** `Refit.AQueryThatWasPlannedWithEarlyRoundingGetsOneNewVersion`. It failed when we undid the fix.

**That fix caused two bugs,** which an independent model tester found. Below level 2, adding the same text again gave a new version, which has no past there. It is now `unchanged` until the level rises. And the new version took over a past of `bytes / 1 bps` as true, though the old rounding had left it empty. Such a past is now in doubt: `Refit.APastThatWasScaledWithEarlyRoundingIsInDoubt`.
