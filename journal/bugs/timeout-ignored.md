# A command gave up after 3 s, whatever `--timeout` said

**Found by.** The `clients` tester, an independent model (`timeout_ignored`).

**How it showed.** It happened while all planners restarted.

**Cause.** A shorter limit applied until some planner had been reached.

**Fix.** That limit is gone. The price: a command for a cluster that is down takes its whole timeout to say so.

**Test.** `ServerTest.TheClientWaitsItsWholeTimeoutForAPlannerToListen`.
