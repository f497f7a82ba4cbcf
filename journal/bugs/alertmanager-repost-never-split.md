# Alertmanager resolved live alerts whose repost was too large

**Found by** an independent model tester of the clients.

**How it showed.** Behind a proxy that takes 32 kB, all of 151 firing alerts timed out.

**Cause.** Only events were sent in halves after a 413, and not the reposts.

**Fix.** Reposts are halved too.

**Test.** `ServerTest.FiringAlertsArePostedAgainInPartsThatTheReceiverTakes`.
