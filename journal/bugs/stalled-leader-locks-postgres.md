# A leader that hung while it wrote a large result locked its successor out of PostgreSQL

**Found by** an independent model tester (`connectors`).

**How it showed.** The paused leader's session stayed `idle in transaction`, and no result of any query reached the database until it woke.

**Cause.** A large result takes several statements, and nothing limited the time between them.

**Fix.** The server ends a transaction that is idle for 10 s. A stall in the midst of sending one statement is not covered.

**Test.** `PostgresTest.test_the_time_limit_holds_for_its_own_writes_and_for_no_other_client_of_a_pool` checks that the limit is in force. Only the tester's script pauses a leader.
