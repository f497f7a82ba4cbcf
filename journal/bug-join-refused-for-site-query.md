# A query about a site that has no switch yet keeps that site's first switch out (open)

**Found by** the `t-core` tester, an independent model (`join_refused_for_site_query`).

**It showed** as "query half_open would have to be split differently" when the first switch of `ams` was added, after a query that joins two counts under `site == "ams"`.

**Cause.** With no such switch the filter compiles to false, so both counts share one table. With the switch they need two, and a change of members keeps each query's split.

**Not tried,** for lack of time. An idea: in `AddOrigins`, give an unknown site an unused id. The refusal says how to go on: remove the query, add the switch, and add the query again.

**Test.** `MembershipTest.KnownBugAQueryAboutASiteDoesNotKeepItsFirstSwitchOut`.
