# Only the command `status` judged zones

**Found by** the independent model tester that listed the known bugs.

**How it showed.** The API, the page and the metrics did not say that a zone's loss would stop the cluster.

**Cause.** The judgement needs the cluster file, which the routes do not have.

**Fix.** A planner's `NodeWatch` calls the same `JudgeZones`, and the routes take its verdicts into their health.

**Test.** `ZonesTest.test_a_running_cluster_gets_zones_and_status_says_which_it_can_lose` checks the API and the metric. No test looks at the page's sentence.
