# Results that waited for room filled etcd's disk and memory

**Found by** an independent model tester.

**How it showed.** In a store that was near its quota, etcd's log grew by 15 MiB a second and its memory by twice that, until the disk was full and etcd died.

**Cause.** The test for room is a condition of the commit, and etcd logs a transaction even if its conditions fail. Stream nodes sent their batches again many times a second.

**Fix.** After one such refusal, a node's `EtcdStore` only reads the key that marks the store as crowded, and sends results again once that is gone.

**Test.** `EtcdStoreTest.ResultsThatWaitForRoomAreNotLoggedAtEachTry`.
