# With a switch missing, a victim's peak was unknown

**Found by** the independent model tester `page`.

**How it showed.** The graph had no figure.

**Cause.** It took lower bounds only from rows.

**Fix.** A suspect gets its entry's lower bound.

**Test.** `DoubtTest.test_a_suspects_graph_has_its_lower_bound`. It failed before the fix.
