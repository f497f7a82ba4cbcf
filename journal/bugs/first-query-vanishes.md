# A deployment's refused first query left no trace

**Who found it.** The independent model tester `use`.

**How it showed.** A query with `every 10s` in the file of `init --queries` never ran, and no command or log named it.

**Cause.** Refusals went only into the start record, which only `up` and `run` print.

**Fix.** `init` checks the queries' windows. The first plan logs every refusal and keeps the query as `failed`.

**Test.** `test_a_first_query_with_an_odd_window_is_not_dropped_in_silence` in `tests/long_windows_test.py`.
