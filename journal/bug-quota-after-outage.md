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

**What is left.** Results wait while no planner runs. An operator must still raise the quota if one burst passes 99%, or if 80% of it is results that are not settled.

A later run of the script, beside many other tests, did pass 99% in one burst, and the store stayed stopped. The next run, on a quieter machine, passed. So the bug is open for small quotas, where a tenth
is less than a second of backlog. Not yet tried: giving etcd a fixed slack above `store_quota_bytes`, and rationing by the smaller figure.

**Cost.** Results get 90% of the quota at most, and each commit has one more condition. A backlog of large results writes more cursors.

**Tests.** `EtcdStoreTest.ResultsLeaveRoomForTheWritesThatDeleteThem`, `CommitterTest.ABacklogOfLargeResultsIsStoredInWindowOrder`.
