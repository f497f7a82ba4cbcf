# A cluster with its own schema wrote to another's tables

**Found by** an independent model tester of the clients (`postgres_schema_shares_tables`).

**How it showed.** The second cluster's results were dropped as repeats of the first one's.

**Cause.** The planner looked for its tables along the whole search path, which by default ends in `public`.

**Fix.** A role that may create tables in its first schema looks only there.

**Tests.** `test_a_role_with_its_own_schema_takes_no_other_clusters_tables` in `tests/outputs_test.py`.
