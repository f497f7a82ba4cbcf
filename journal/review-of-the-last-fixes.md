# Review of the last fixes

A model that wrote none of the code read every change to `src`, `tests` and `bench` from `d02fdbd8` to `b83ede75`, but for `tests/independent`. It built and ran nothing, so all that follows is from reading.

## Changed tests

| test | change | verdict |
|---|---|---|
| `LiveTest.test_transit_through_a_queue_counts_once` and `test_transit_early_in_a_long_window_counts_once` | Both sockets are open before the first copy is sent. | As strict. The old ones closed a socket between the copies, which added a delay with no limit. The packets, the spread of 0.1 s and the assertions are the same. |
| `CatchUpTest.test_a_short_pause_costs_nothing_and_a_long_one_only_its_own_windows` | It finds the switch at the first result. | As strict. The search delayed the pause by an unknown time. The switch, the pauses and the assertions are the same. |
| `ThreeMembersTest.test_a_member_that_hangs_is_removed_so_that_another_may_restart` | Two lines became a method. | The same test. |
| `FaultyStore` and the stream `Rig` | Each has one more fault, which is off by default. | No existing test changes. |

## Findings

| change | finding | outcome |
|---|---|---|
| [Unmarked ranges](bugs/unmarked-ranges.md) | A table of thresholds headed `network,max` was refused if one key was a bare address. | Fixed in `bb3c821e`. |
| [A band's own prefixes](customers-at-full-size.md#one-short-band-cost-every-customer) | The limit of seven eighths compares merged prefixes with unmerged routes. With adjacent customers, a missing switch could give thousands of entries that spare nobody, each with every missing name. | `b83ede75` keeps the wide entries while a switch is missing. The counts still differ, so a result whose bands all fall short can be needlessly long. |

We found no wrong answer, loss, data race, hang or break of the upgrade from 0.7.0.

## What the fixes gave up

- A run that begins between its deadline and its promise, in a process that began after the close, can take 2.1 s. It can then be late, where it was on time and said nothing.
- A guard that another has never heard, or whose line was reset, counts as lost only after 160 election timeouts.
- The first batch after a busy sFlow agent's silence is undated if a boundary lies in that silence, however long ago.
- The queue to the thread for links is limited by its count of messages, and not by their bytes.
