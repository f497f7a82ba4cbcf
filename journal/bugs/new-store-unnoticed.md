# Stream nodes did not notice that the store was new

**Found by** the `t-operator` tester. All etcd and planner hosts were replaced with empty ones, and no result came until the stream nodes were restarted.

**Cause.** Nodes start again when the store's epoch changes, but only a restore sets one.

**Fix.** They also do when a transaction's revision is below one that they had seen before they sent it.

**Test.** `EtcdStoreTest.AClientStartsAgainIfTheStoreIsFoundedAnew`.
