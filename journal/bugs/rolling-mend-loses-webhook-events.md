# A rolling restart dropped a mended webhook's backlog

**Found by** an independent model tester of the clients.

**How it showed.** The URL was mended and the leader restarted first. The events that had left the store never came, and `status` said nothing.

**Cause.** The next leader still had the old URL. Its first refresh, which sends a webhook nothing, erased the stored failure. The new URL finds its predecessor only by that failure.

**Fix.** A first refresh clears no failure.

**Test.** `ServerTest.ANewLeaderKeepsAWebhooksFailureUntilItHasTakenAnEvent`.
