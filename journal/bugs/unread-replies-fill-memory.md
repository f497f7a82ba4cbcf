# Unread replies filled a planner's memory

**Found by.** The independent model tester `limits` (`unread_replies_fill_memory`).

**How it showed.** A client that asked for a large result 280 times and read nothing made the planner grow by 2 GB.

**Cause.** Each connection held its reply uncounted, even after it was sent.

**Fix.** Unsent replies have a limit for each token and for each kind of token, past which a large one becomes 429. A reply is freed once it is sent.

**Test.** `ServerTest.RepliesThatOneTokenDoesNotReadAreLimited`.
