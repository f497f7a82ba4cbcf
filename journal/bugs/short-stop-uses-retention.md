# A stop that was shorter than the retention used it up

**Found by** the `t-operator` tester, a model (`short_stop_uses_retention`).

**How it showed.** With a retention of 60 s and a stop of 50 s, a `watch` that waited it out could find its next results deleted. After a stop of 70 s they were kept.

**Cause.** A stretch was left out of the retention only while the horizon lay inside it.

**Fix.** Every stretch after the horizon is left out, once for all queries.

**Test.** `JanitorTest.AStretchThatIsShorterThanTheRetentionUsesUpNoneOfIt`.
