# On a slow link, `watch` never got past one large result

**Found by** an independent model tester of the clients (`watch_stuck_on_slow_link`).

**How it showed.** At 1 Mbit/s a result of 5.6 MB was sent again and again, and nothing after it came.

**Cause.** A whole reply, or a whole page of a stream, had 30 s. The client resumes at the last whole event.

**Fix.** The 30 s begin anew whenever the client takes something, for plain replies too. A request must still arrive whole in 30 s, as its body holds room that changes need.

**Test.** `test_a_large_result_may_take_over_half_a_minute`.

**That was not enough** for a reader of 20 kB a second on a fast link, as its reviewer showed (`steady_reader_cut`). The kernel calls a socket writable only when a third of its 4 MB is free. The API's sockets now keep 128 kB unsent at most, and the test reads at that rate.
