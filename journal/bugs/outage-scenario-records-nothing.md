# With an outage in the scenario, no switch recorded

**Found by** an independent model tester (page).

**How it showed.** Every question named all switches as missing.

**Cause.** A `FailingSwitch` was given no recorder.

**Fix.** It passes the recorder to each of its lives.

**Cost.** None.

**Test.** `test_a_scenario_with_an_outage_records_and_a_long_query_stops_no_test`.
