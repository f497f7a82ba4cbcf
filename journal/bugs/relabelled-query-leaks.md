# A limited token saw a little of a query while another had it (fixed)

**Found by** a review of [named tokens](../named-tokens.md). Results are judged by their own labels, but two summaries went by the query's name.

- The timeline, and a query's `history` member, gave its new owner the status and the row count of the last 100 windows under the old one. Each window's summary now has a hash of its labels, and a limited token gets only those that match the latest result's.
- `/v1/alerts` adds the latest result's values to each alert. While the alerter lagged, as in an election, the old owner got the new owner's values. It now takes only results that the token may see.

An open alert keeps its id through a new version, and so it goes with the query. Ending it at each change of a label would page again for a new `severity`. The manual now says so.

**Tests.** `RelabelledQueryTest.*`.
