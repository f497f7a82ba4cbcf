# A store that was full of results never emptied

**Found by** the `operator` tester: after an outage, the backlog filled a small quota, and nothing was stored again. The same was known of
a store whose planners had been away for hours.

**Cause.** At its quota etcd refuses every put. Deleting results needs three: the settled mark, the alerter's mark and the floor. The guard
lifted the alarm only under 90%, and any room would have gone to the backlog first.

**Fix.** From 90% of the quota, the leader's guard puts a key that makes commits of results fail, and nothing else. It deletes the key under 80%.
If a burst reaches the quota first, a guard defragments, lifts the alarm under 99%, and puts the key at once.

That passed the script, but a longer run stopped again: 37 queries had stored 40 windows and 12 had stored none, so no window was whole
and none could be deleted. A query's turn in a commit now ends after 32 kB, so large results go in window order.

A deletion without puts looked simpler, but the two marks would still stand before the backlog.

Two longer runs followed, on a busy machine. In one, no alarm was seen, and results were back within a minute, though 3 to 26 s old. In the other,
which shared three cores with two more clusters, the store filled and made room three times, and had not caught up after 200 s.

The script still failed about every second run, as one burst passed 99% between two looks of the guard.

**Second fix.** There were three more ways to stay stopped.
- etcd's own limit is now 1 GiB above `store_quota_bytes`, and the guards ration by the smaller figure. The script's bursts reach 96 to 107 MiB under a quota of 64.
- If one node's backlog filled the store before another's came, no window was whole and none could be deleted. A crowded store still takes the results of its oldest 16 windows.
  Without a planner that ends there, as the floor does not rise.
- A planner weighed older results only once a new one had passed, and a full store takes none. It now goes by the cursors too.

The script then passed three runs of three, on a loaded machine. Results were current again 30 to 50 s after the outage.

**What is left.** Results wait while no planner runs. An operator must raise the quota if the file is over 1 GiB past it.

**Cost.** Results get 90% of the quota at most, and each commit has one more condition. A backlog of large results writes more cursors. A burst can make the file larger than the quota.

**Tests.** `EtcdStoreTest.ResultsLeaveRoomForTheWritesThatDeleteThem`, `ABurstPastTheQuotaStopsNoWriteThatMakesRoom`, `CommitterTest.ABacklogOfLargeResultsIsStoredInWindowOrder`,
`ACrowdedStoreGetsTheResultsThatKeepItsOldestWindowsFromBeingDeleted` and `JanitorTest.ANewLeaderTakesTheStoredWeightsAndNeedsNoNewResult`.
