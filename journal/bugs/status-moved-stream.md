# `status` calls a replaced stream node down

**Found by.** The `t-operator` tester, an independent model.

**How it showed.** A new host took stream 1's id at a new address. With any other host's file, `status` showed the old address as down, for good.

**Cause.** `ClusterFile::Follow` kept the file's address if no member had it. That suits `up`, which is about to start the node there.

**Fix.** `status` takes the plans' address.

**Test.** `ClusterFileTest.FollowsAStreamNodeThatWasReplacedAtAnotherAddress`.
