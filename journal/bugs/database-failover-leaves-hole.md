# Rows that PostgreSQL lost in a failover were never written again

**Found by** a model that read the code for leads. It had been left, as the database loses what it has confirmed.

**How it showed.** After a failover to a standby that lagged, or a restore of the database, the tables had a hole for good, though the history had the rows.

**Cause.** The output's position only moved forward.

**Fix.** Each sink keeps marks in the output's notes: for a run of writes, the key of its last row and the position before its first. Runs are merged as they age, so there are a dozen or two. On a new connection, or when `pg_postmaster_start_time()` changes behind a pooler, it looks for the marked rows, the newest first, and rewinds to the first run after the newest one that is there. Writes were idempotent already.
A database with no marked row gets at most the last hour, as it may have been emptied to make room.

| other option | why not |
|---|---|
| A table for the position in the database | Roles that may not create tables would lack it. |
| Rewinding to the database's greatest window or revision | The log is in neither order, so a late result could be passed over. |
| Looking for the rows before every write | A row that an operator deletes would come back at once. |

**Cost.** One more round trip for each write, and under 1 kB more in each write of the position. Rows near the end that an operator has deleted can come back at the next connection. A role that may not read the table of events gets no refill of it.

**Tests.** `postgres_failover_test.py` and `WriteMarksTest`.
