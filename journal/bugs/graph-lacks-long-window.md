# A graph lacked the long window that held its times

**Found by** an independent model tester of the clients.

**How it showed.** With both times inside one window of a query with `every`, the graph was empty.

**Cause.** The page asked for history by window numbers, which mean a result's own last window.

**Fix.** It gives the end as a time, which takes in a window that was open then.

**Test.** `test_a_graph_has_the_long_window_around_its_times`.
