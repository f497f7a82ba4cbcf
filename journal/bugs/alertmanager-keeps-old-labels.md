# Alertmanager keeps an alert under its old labels

**Found by** an independent model tester of the clients.

**How it showed.** After an edit of labels and a restart of the leading planner, the old alert stayed until it timed out.

**Cause.** By reading, only the old leader knew the labels that it had posted.

**Fix.** None has been tried.

**Test.** None yet.
