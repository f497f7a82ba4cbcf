# A short attack paged nobody if the leader was lost just after its start

**Found by** an independent model tester (`connectors`).

**How it showed.** With no end hold, the alerts that a leader had posted in its last seconds were resolved by its successor before Alertmanager had notified them.

**Cause.** A short alert's end is held back for 7 s, and only the old leader knew of that.

**Fix.** A new leader holds back the ends of all alerts that it inherits, for its first 7 s.

**Test.** `ServerTest.SoDoesOneThatTheLastLeaderHasPosted`.
