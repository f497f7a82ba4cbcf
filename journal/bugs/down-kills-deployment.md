# `down --purge` deleted a deployment on loopback

**Found by.** An independent model tester of the store's fixes (`down_kills_deployment`).

**How it showed.** `init` wrote `D/cluster.toml`, and `host --dir D` ran it. `down --purge --dir D` killed the nodes and deleted the store.

**Cause.** Only the addresses told a deployment from a local cluster, and only the deleting looked at them.

**Fix.** The credentials tell them apart: a local cluster's are named `store-credentials`. `down`, `up`, a local `restore` and a local `node add` refuse any other file.
A new mark in the file would have left the local clusters of earlier releases with no way to stop.

A file without any credentials still counted as a local cluster's, in case an early release wrote such. The history shows that none did, so it is refused too.

Without `CONFIG_INET_DIAG`, a file from `init` on loopback was still taken for a local cluster's, as earlier releases wrote the same for both there.
That exception is gone, so the rule asks the kernel nothing. **Cost:** on such a kernel, an earlier release's local cluster needs its `credentials` renamed to `store-credentials`.

**Tests.** `FolderTest.test_a_deployment_on_loopback_is_not_purged_either` and `test_nor_is_one_without_credentials`, and `LocalUsersTest.ADeploymentOnLoopbackIsNoLocalCluster`.
