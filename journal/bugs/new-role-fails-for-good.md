# A role for results alone was shown as failing for good

**Found by** an independent model tester (`pager`), before any release had it.

**How it showed.** The planners were given a URL with a role that may write only results. `status` then said for good that the output of alerts was failing.

**Cause.** [The cursor remembered](postgres-drops-events-silently.md) that the output had been allowed to write events, but not as which role, and it outlasts a new URL.

**Fix.** It remembers the role that the URL names. A new host or password changes nothing.

**Cost.** A role that comes from a service file or the environment is not told from another.

**Test.** `PostgresEventSink.AwaitsOnlyTheRightsOfTheRoleThatHadThem`.
