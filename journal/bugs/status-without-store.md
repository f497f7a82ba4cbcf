# A planner that started while the store was away served nothing

**Found by** the `clients` tester, a model (`status_without_store`).

**How it showed.** Connections to the API were refused for as long as the outage lasted, so nothing named the members to repair.

**Cause.** The API needs the planner's node, and that needs the start record from the store.

**Fix.** The planner watches the store's members from its start. If none serves after 5 s, it opens the API with the page, and with the health in the status and the metrics.
All else gets 503. The port is not opened at once, as scripts take an open port for a planner that has started.

**Cost.** That status has only `planner` and `health`.

**Test.** `test_a_planner_that_starts_without_the_store_says_so` in tests/status_test.py. It now waits for the port, and also checks the metrics, the page and the return of the store.
