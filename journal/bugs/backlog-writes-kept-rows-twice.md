# A backlog across an edit stopped all commits for good

**Found by** a simulator seed with [slow switches](../slow-switches.md), which only supplied the timing. After an outage of the store, every node went on computing results, and none was ever committed.

**Cause.** The rows for `earlier` are stored under the last window that reads them. If an edit shortens the past, the two versions use some of the same keys.
A backlog commits a query's results together, and the store refuses a transaction that writes a key twice. The node sent it again for ever, with its other queries' results in it.
Each refusal also counted as trouble with the store, so no successor took over.

The first guess was a plan that nodes had failed to load, as the commits stopped at a change of plan. Nothing is logged for a refused commit, and a debugger showed the store's message.

**Fix.** A commit writes only the last rows for each key, as separate commits would have left it.

**Test.** `PastTest.ABacklogIsCommittedThoughAnEditInItShortensThePast`.
