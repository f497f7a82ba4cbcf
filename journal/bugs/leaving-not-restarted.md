# `up` did not restart, and `status` hid, a member whose removal was only scheduled

**Found by** an independent model tester of the operator's tools (`leaving_not_restarted`).

**How it showed.** After `remove_nodes` with a `window` 90 ahead, `down` and `up` left the switch off. Every result named it, and `status` exited with 0. With the stream nodes due to be replaced, no result came until that window.

**Cause.** `ClusterFile::Follow` asked whether a member would ever leave, not whether it had left. The planner's health, `/v1/status`, `/v1/switches`, the metrics, the witnesses of a planner's clock and the switches' second source of plans all listed the members of the far future too. A scheduled move of a switch had the same fault.

**Fix.** All of them use one *present* window: the current one, or the latest plan's first if that is later.

**Test.** `ClusterFileTest.NodesKeepTheirPlacesUntilAScheduledChangeIsDue`. The script showed the bug in both forms before, and in neither after. The planner's lists have no test of their own.
