# Why a failover cost results

**Problem.** The simulator failed 12 of 8,000 seeds, and the short fault test about one run in 27. On the wall clock the worst delivery
was 4.6 s, with a fault and without. The guess was that successors were short of budget. A trace of every grant
(`SPDLOG_LEVEL=trace simulate --replay SEED`) showed that in only one of the ten seeds that still failed.

| cause | how it showed | change |
|---|---|---|
| A fetch of spills that its grant cut short counted for nothing, so the next round repeated it. | Seven seeds had round after round of equal size, with one key in doubt. A run that was never throttled went on until 4.6 s, and the storm's record has two such results. | The switch says where it stopped. That alone mended those seven, and the one that was short of budget. |
| A successor offered parts to the dead owner, and waited 0.45 s for it. | Two seeds | It shuns the nodes that it stands in for. |
| A run that asked just before its end named every switch whose answer was on its way. | Results at about 5 s that named healthy switches | Only a switch that has answered nothing for 0.6 s is named. The other questions are taken back. |
| The owner took any answer since the close for proof that a switch was well, and ran a peer's part again, twice. | A switch that failed just after the close led to those late runs. | The owner probes the switch. |
| Spills and mirrored packets that a switch was known to hold were booked at half. | Rounds of 198, 99, 54, 29, 15 and 8 tuples | They are booked whole. |
| The next window's runs, placed at 2.6 s, counted against the capacity of this window's. | A run that lacked 8 tuples was judged hopeless, and ended at 2.7 s. | The scheduler counts only runs with no later deadline. |

## The fault test on virtual time

One failure in 27 runs of a minute is too rare to work with. So the simulator's world was given the test's traffic, with 13 to 46 copies
of its queries in place of the churn. In 12 such runs, a stream node was killed at each of 8 moments of the surge, each time in a forked process.

| | degraded, of 4,448 results that the surge misses |
|---|---|
| The first four changes | 11, all of `telnet_payload_after_brute_force` |
| And fetches booked whole | 6 |
| And the scheduler's change, on later code | 8 |
| And runs that end by 2.85 s | 5 |

Counts this small move by about three with any change. So the next trials took the six runs with most copies of that query, and 168 failures.
Each copy takes 0.7 s of a share, and six or seven of them meet on three nodes.

| | degraded, of 8,064 |
|---|---|
| As above | 21 |
| Successors are told each query's true price, by a shortcut that only the simulator could take | 34 |
| A run's margin is kept out of its price | 18 |

The guess was that successors do badly because they know only the plan's price: 32 tuples, where the truth was 1,300. Knowing it made things
worse, so the price was not added to the cursors. Parts then moved more, and each move added a quarter to their price, until they looked hopeless.
That is mended, and the shortcut was not tried again. Most of the 18 had over 1,000 of their 1,300 tuples when time ran out.

The fault test then failed again, with 52 of 59 exact. The scheduler had begun to serve reservations before light runs, and an owner
claimed room for its peers' findings as a reservation: 2,322 of a node's 3,236 tuples, for a result that could not be exact. As a usual need,
that claim follows light runs again. In 72 failures, 22 results were degraded before this change, and 6 after it.

A query that was throttled and has turned light can still get no tuples at all for a window or two after a failure.

## The deadline

| runs end by, if they cannot and if they can be exact | `small-surge`, seeds 501 to 503: exact of 2,400; over 3 s; worst | with a failure: exact of 3,600; over 3 s; worst |
|---|---|---|
| 2.7 and 3.2 s | 2,183; 29; 3.53 s | 3,248; 69; 4.29 s |
| 2.6 and 2.85 s, chosen | 2,190; 3; 3.19 s | 3,255; 25; 4.25 s |

These are on virtual time, with round trips of up to 80 ms. What a run takes after 2.85 s is missing in the next window, so a long surge loses nothing.
The target of 3 s is still missed in two cases. A peer's findings can wait for a grant. And a node that fails 2.5 s after the close is noticed at
3.2 s, and its successor then takes a second. Only an empty result could come sooner.
