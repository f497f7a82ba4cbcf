# Requests for single queries each waited for the store in turn

**How it showed.** At the end of `test_the_loss_of_a_zone_in_a_surge`, no planner answered `GET /v1/queries/NAME` within 2 s, while results still arrived.
On a crowded machine that test and `test_with_more_queries_than_fit` both failed so.

**Wrong guess.** A stalled disk, and [the log that a node writes from its event loop](../ci-time.md#why-a-short-stall-of-the-disk-silences-all-three-planners). Neither is needed.
Timing each request of a run that passed showed a staircase: 0.64, 0.70, 0.76 and so on to 1.61 s.

**Cause.** The test asks for 16 queries at once, and a token has two costly reads at a time. Each read the latest plan within its turn, which takes a commit.
A reading serves only the requests that came before it began, so the two never shared one. The last of 16 waited for 16 commits, of 65 ms with zones 30 ms apart.
Commits of 125 ms were enough to fail. A planner's first look at past results could also hold each turn for 0.5 s.

**Fix.** A request waits for past results and for the store before it takes its turn, as those for the list of queries do. Only the explaining takes turns.

| `faults run zones`, 111 requests, one run each on six cores of a busy machine | typical | slowest |
|---|---|---|
| Before | 1.2 s | 1.61 s |
| After | 0.3 s | 0.68 s |

At a load of 300 on 32 cores, a third run without the fix failed at its first listing.

| option | why not |
|---|---|
| More reads at once | The limit keeps a token from filling the planner's threads. |
| A thread for the log | It would not have helped. A switch must also have one thread when it forks to restart. |

**Tests.** `QueryReadersTest.ShareTheirWaitForASlowStore`. `TakeTurnsToExplain` holds the limit.

**Limit.** Reads of a result or of history still wait for the store in their turns, as what they read is the cost.
