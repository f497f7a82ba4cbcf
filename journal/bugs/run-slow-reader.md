# A paced `run` dropped results when its reader was slow

**Found by** an independent model tester of the clients (`run_slow_reader`).

**How it showed.** With a reader that took 0.7 s a line, `run --speed 1` gave 123 of 200 results, said that a query had none, and deleted the store.

**Cause.** The minute that it gives the last results included the time for which it was blocked on its output.

**Fix.** It gives up only after that long without any result.

**Test.** `test_a_paced_replay_waits_over_a_minute_for_its_output`. A first form, with one long pause, passed on the old code too: the pause has to fall in the wait, with more to read after it.
