# One alert's refused updates delayed all others

**Found by** an independent model tester (`refused_updates_hold_up_others`).

**How it showed.** A receiver refused an alert that had an update in each window. Other alerts were 48 s behind after 105 s.

**Cause.** Since [refused events are kept](refused-event-skipped.md), all of an alert's were posted again before each new one.

**Fix.** After one refusal, a try goes on to the alert's newest kept event, which may be its `end`. The others stay kept.

**Test.** `RefusedEventsTest.ATryOfAnAlertEndsAfterTwoRefusalsAndLosesNothing`.
