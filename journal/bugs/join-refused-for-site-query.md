# A query about a site that has no switch yet kept that site's first switch out

**Found by** the `t-core` tester, an independent model (`join_refused_for_site_query`).

**It showed** as "query half_open would have to be split differently" when the first switch of `ams` was added, after a query that joins two counts under `site == "ams"`.

**Cause.** With no such switch the filter compiled to false, so both counts shared one table. With the switch they need two, and a change of members keeps each query's split.

**Fix.** A switch or site that is not known yet is compiled to an id that nothing has, taken from its name. The query then has the tables that it will need, and holds their room meanwhile.

**Test.** `MembershipTest.AQueryAboutASiteDoesNotKeepItsFirstSwitchOut`.
