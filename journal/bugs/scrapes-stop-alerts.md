# Customers' scrapes stopped alerts and changes in a wide attack

**Found by** an independent model tester (outlets).

**How it showed.** With 150,000 open alerts, 13 scrapes a second left another query's new victims without alerts, and a change without an answer.

**Cause.** Each scrape read and unpacked every query's alerts, in the pool that also judges alerts and compiles changes, with no limit on the queue.

**Fix.** `AlertReader` has one reading under way for all callers. It fetches and counts only the states that have changed, and keeps them packed with their labels. `/v1/alerts` unpacks only what its caller sees. That work has threads of its own.

**Cost.** A planner that is scraped holds the packed states.

**Tests.** The two `AlertReaderTest`s. `RoutesTest.AReaderOfAlertsGetsNoListFromBeforeItsRequest` now slows the listing's own thread, in place of the pool, and asserts the same.
