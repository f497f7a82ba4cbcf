# One wide result stopped the output to PostgreSQL

**Found by** the independent model tester `services` (`wide_result_stops_postgres`).

**How it showed.** After a result of 25 MB, with long keys and 54 values, the server closed the connection at every try, and nothing more was written.

**Cause.** A key is repeated for each value, and all of a batch's values were one parameter. That came to 1.3 GB, and PostgreSQL takes no message over 1 GB.

**Fix.** Values are sent 4 MB at a time, in one transaction. Each later statement adds them only if that transaction added their result.

**Tests.** `test_a_result_that_takes_many_statements_is_added_once` in `tests/outputs_test.py`.
