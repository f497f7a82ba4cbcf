# While the leader's clock was ahead, ended alerts stayed firing in Alertmanager

**Found by** an independent model tester (`connectors`).

**How it showed.** With the planner's clock an hour ahead, short alerts were posted with an end an hour away, and nothing resolved them sooner.

**Cause.** Ends were dated by the planner's host, and Alertmanager goes by its own clock.

**Fix.** If the `Date` of Alertmanager's answers is over 2 s from the host's time, ends are dated by it. It is carried forward on the steady clock.

**Test.** `ServerTest.AnAlertEndsByAlertmanagersClock`.
