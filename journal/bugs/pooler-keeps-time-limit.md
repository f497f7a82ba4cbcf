# Through PgBouncer, the planner's time limit passed to other clients

**It showed** in transaction mode: another client of the pool had a `statement_timeout` of a minute, where it had none before.

**Cause.** The planner set it for its whole connection, which the pooler shares. Its own statements could also run on another connection, without the limit.

| option | verdict |
|---|---|
| Pass it as a startup option. | PgBouncer refuses unknown ones. |
| `BEGIN`, `SET LOCAL`, the statement and `COMMIT`, each in turn. | Three round trips, and a planner that is paused before its `COMMIT` holds locks against the next leader. |
| `set_config` for the transaction, and the statement, in one pipeline. | Chosen. It is one round trip, as before. |
