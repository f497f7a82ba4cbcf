# A planner that woke from a pause made ended alerts fire again

**Found by.** The independent model tester `services` (`woken_planner_fires_ended_alert`).

**How it showed.** It posted a `start` to Alertmanager after its successor had posted the `end`, and lost the lead before it came to that.

**Cause.** A planner took itself for the leader until its next beat was answered.

**Fix.** It posts events to Alertmanager only if its last answered beat is younger than a takeover takes. Webhooks can drop repeats, so they do not wait.

**Test.** `LeadershipTest.ALeaderWhoseBeatsStopIsNotSureOfTheLead`, which covers the rule but not its use.
