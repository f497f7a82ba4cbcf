# Alertmanager kept an alert under its old labels

**Found by** an independent model tester (`alertmanager_keeps_old_labels`).

**How it showed.** After an edit of labels and a restart of the leader, one attack fired twice until the old alert timed out.

**Cause.** Only the leader's memory said under which labels each alert had been posted.

**Fix.** That is stored with the output's position, as far as it fits in 300 kB, which is about 17,000 alerts.

**Test.** `ServerTest.ANewLeaderEndsAnAlertUnderItsOldLabelsAtAlertmanager`.
