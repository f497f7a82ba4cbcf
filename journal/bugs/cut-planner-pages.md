# A planner that was cut off from the store said that results had stopped

**Found by.** The `clients` tester, an independent model (`cut_planner_pages`).

**How it showed.** It fired the paging rule, and named three healthy etcd members to repair.

**Cause.** It took "I cannot reach etcd" for "etcd is down".

**Fix.** Planners tell each other whether they reach the store. One that does not, while another does, names only itself. Judging by the stream nodes' usage reports was rejected: it would delay the page for a real outage by three windows.

**Test.** `HealthTest.APlannerThatIsCutOffBlamesNeitherTheStoreNorTheResults`.
