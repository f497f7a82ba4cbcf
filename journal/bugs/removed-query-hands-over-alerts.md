# A query that was removed and added at once kept its alerts

**Found by.** The independent model tester `clients` (`removed_query_hands_over_alerts`).

**How it showed.** The name's next customer got the `end` of the last one's alert, as `cleared`.

**Cause.** Both changes took effect at one boundary, and the alerter knew of a removal only from a window without a result.

**Fix.** The catalog notes the version with which a name was added again, and alerts of earlier versions end as `query_removed`. Starting the new query a window later would have cost a result.

**Test.** `HandOverTest.ARemovalEndsAlertsThoughTheNameIsBackAtOnce`.
