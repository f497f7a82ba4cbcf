# An operator's column or publication broke the output to PostgreSQL

**Found by** the independent model tester `services`, as two leads.

**How it showed.** A column that was added to `needlepoint_values` did not get its default. With a publication of all tables, nothing was written after `set-time --discard`.

**Cause.** The insert named no columns. A published table needs a replica identity before rows can be deleted.

**Fix.** The insert names its columns, and a new table has `REPLICA IDENTITY FULL`. An older table needs that from its owner.

**Test.** `test_an_operators_own_column_gets_its_default` and `DiscardTest` in `outputs_test.py`.
