# A long `rows` list beside a join of two counts stalled every stream node

**Found by** the `t-core` tester, an independent model (`listed_rows_stall`).

**How it showed.** With an allow list of 16,384 hosts, the query had no rows, other queries came up to 9.7 s after the close, and admission took seconds.

**Cause.** To aim a follower, a run bisects for a bound, once for each size of the leader's keys: some 2,000 evaluations over made-up leaves.
Each built and hashed the whole list, on the event loop, and none was counted as work. The planner's search for a threshold did the same.

**Fix.** `Prober` evaluates what depends only on `rows` once. Over 64 rows, it stands in as one row that covers them all, or as its first 64 where the bound only steers.
A run's probes share one limit of work, past which they steer no more, and they count towards sending the run to the worker thread.

**The same mistake elsewhere.** The set after `in` was sorted for each evaluation, uncounted. It now counts.

The script's query is now exact in 0.1 s, and admitted in 0.2 s.

**Cost.** A threshold that follows only from single rows of a long list, and not from its lowest and highest values, is no longer found.

**Tests.** `Prober.EvaluatesALongListOnce`, `TakesTheLowestThresholdOfALongList` and `StopsAtItsLimitOfWork`.
