# A passing lack of rights lost PostgreSQL's alert events

**Found by** an independent model tester (`outlets`).

**How it showed.** An administrator took the tables over and granted the rights 9 s later. All results came, but the events of those seconds never did, and `status` had no problem.

**Cause.** Every refusal for lack of rights counted as success, for the sake of roles that were set up for results alone.

**Fix.** A refusal is a failure once the output has ever been allowed to write, which its cursor remembers for later leaders. The events then wait, and `status` says so. The table's existence would have been no test, as a rotated table is gone.

**Cost.** To take the right away for good, give the planners a URL with another role.

**Test.** `PostgresTest.test_events_wait_while_their_role_lacks_the_rights_that_it_had`.
