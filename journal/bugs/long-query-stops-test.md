# `query test` stopped at a query with a long window

**Found by** an independent model tester (samples).

**How it showed.** One query with `every 1h` ended the command with status 2, and the later ones were not tested.

**Cause.** Only the errors of the local check were put down to a query.

**Fix.** That refusal is the query's `error` too.

**Cost.** None.

**Test.** `test_a_scenario_with_an_outage_records_and_a_long_query_stops_no_test`.
