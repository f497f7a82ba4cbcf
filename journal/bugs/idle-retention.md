# With no query left, results outlived the retention

**Found by** a model tester, as a lead.

**How it showed.** After the last query was removed, its last hour of results stayed until another query was added.

**Cause.** The retention is counted back from the settled mark, so that a wrong clock deletes nothing. That mark never passes the latest result.

**Fix.** While the plan has no query and the mark stands still, the leader adds the time that its sweeps have taken. Timers do not leap with a clock.
Taking the time from the stream nodes' reports was dropped: a planner and a stream node can share a host, and its wrong clock.

**What is left.** A new leader counts from zero, which only delays a deletion. The alerts that the last removal cleared stay until there is another result.

**Tests.** `IdleJanitorTest`.
