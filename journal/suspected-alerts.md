# Suspected alerts

## The problem

A missing switch takes away every upper bound. No row of a ratio, a difference or an anti join is then certain, and alerts read only
certain rows. So with one switch of eight down, attacks at 8 to 20 times their thresholds raised no SYN-flood, slow-connection or
suddenly-popular alert ([the bug](bugs/dead-switch-mutes-alerts.md)). Among 200 switches, one that is down is the usual state.

Results already had `suspects`, the answer on the data seen. A review of the design warned against alerting on them as they were:
a missing switch makes ratios, anti joins and tests for silence falsely true, and a key in doubt never clears, so such an alert needs its own end.

## The rule

A key is suspected if it is a row on the switches that reported, and has certainly passed a threshold. That took three decisions.

### What is a threshold

| option | outcome |
|---|---|
| Bound the missing switch by its ports' line rate | Not built. One port carries millions of packets a window, so no ratio would be decided. |
| The leading leaf has a quiet bound | Misses thresholds over mirrored packets and over a second `reduce`. It also takes the inner join `syns > 2 * segments` for a threshold of 2. |
| Mark each row that certainly passes a filter, in the evaluation with bounds | Misses `syns - ends > 10_000`, which is never certain. Every operator and the wire format would change. |
| **Evaluate the query once, with every count and sum between 0 and 1** | Chosen. If it then has no rows, every row stems from a larger count. |

The 0 stands for silence, and keeps plain ratios out. The last option holds only for counts that more packets cannot lower, so
`bounds/threshold.cc` first finds those. A count of the rows that an anti join leaves is not one. The answer is the same for all of a
query's rows, so a result gains one flag, and no second list.

### A switch that lost some packets

It used to be asked nothing after its first answer. So its SYNs counted, and its data segments did not: a busy, healthy server behind
it would have been suspected. Leaving it out would hide a flood that makes its own switch drop packets. It is now read like any other
switch, and only takes away the upper bounds. That also raises the lower bounds in `rows`.

### A switch that has one window and lacks the other

After a restart, everything that enters at the switch would look new to `previous`. The run learns of that only when it first asks
about the earlier window, and by then the switch's counts are in sums and sets from which they cannot be taken out.

| option | outcome |
|---|---|
| Suspect nothing in such a window | `suddenly_popular` fires in one window only. With switches that change each minute, it would miss about a tenth of its victims. |
| Ask every switch about every window in the first round | Costs requests in every healthy window. |
| Keep each answer, and play them again without the switch | Costs a copy of every answer in every healthy window. |
| **Run the query again without the switch** | Chosen. It costs nothing while switches are well, and the first run still gives the rows and bounds. |

## Measured

`small-calm` with seed 7, 300,000 packets a second and 40 attacks a minute, for 40 windows on the wall clock, on three cores of a busy machine.
One of the 20 switches was killed every four windows, and the last one restarted, so 5 to 10% were missing in each result but the first.
A victim counts if its alert started within a window of its first true row. Each line is one run.

| | victims of the four kinds that need an upper bound | all victims | suspected alerts | false among them |
|---|---|---|---|---|
| no switch down | 45 of 45 | 391 of 399 | 0 | |
| release 0.6.0 | 0 of 45 | 341 of 399 | 0 | |
| first version | 42 of 45 | 374 of 399 | 69 | 1 |
| with [parts' rows kept](bugs/part-rows-merged-though-they-fit.md) | 41 of 45 | 391 of 399 | 53 | 0 |
| with the second run mended | 43 of 45 | 379 of 399 | 55 | 0 |

In the last run, the two victims that were missed were at 1.06 and 1.28 times their thresholds. The first had a quarter of its sources at the
missing switch. Most of the spread in all victims is one carpet attack, whose hosts are near the threshold of `many_source_ddos`.
The false alert was for a real victim, which had 636 sources a window earlier, where the query allows 590.

## What went wrong

- The second run must not take in what other queries read, as it has missed the answers that those rest on. It first knew its own
  answers by a hash of the question. But a short budget lowers a question's limit on its way. The run then took that switch for silent, or
  asked again: one made 439 rounds. The property tests and the simulator's test both passed, as their drivers lowered no limit. Only the
  run above showed it. Overheard answers now have a call of their own, and the simulator's test also runs on short budgets.
- A plain threshold had more suspects than rows, which should be impossible. That was an older bug in abridging parts.
- Certain alerts [never ended while a switch was missing](bugs/alerts-never-end-in-an-outage.md), and so hid later attacks on their keys.

## Left open

- The second run begins only once the first is done. In a surge that leaves no tuples for it, a query that compares windows suspects nothing
  in the one or two windows after a switch comes back.

## Details as built in c54366f8

### Suspected alerts

- A suspected alert can be false, as when a busy host's data all enters at the missing switch. Its values are those of the switches that reported.
- If the key of an open, certain alert is back only as a suspect, that one `update` is `suspected`. The alert stays certain, and its next row gets another `update`.
- A switch that lost some packets has reported those that it counted.
- `previous` is compared on the switches that reported both windows in full. When a switch has reported only one of them, the query
  is run a second time without it, which takes as many tuples again. A run that has no tuples left for that suspects no key.
- A receiver that acts by itself, such as one that blocks traffic, should check `certainty`. With `suspected = false`, only rows raise alerts.

### While a switch is missing

No key is certainly absent then, unless you drain the switch or the bounds rule the key out. So an alert is not `cleared`.
It ends as `no_longer_seen` once the switches that report have lacked its key for `end_hold` without a break. The traffic that raised the alert has then stopped,
but nothing is known of any other at the missing switch. A later attack on the key gets a new alert.

| the switch went missing | the alert |
|---|---|
| before the key was last seen, or after the end hold | Ends as `no_longer_seen`. |
| in between, so the key may have gone with it | Stays open until that switch is back or drained. If the key is seen again meanwhile, it gets an `update`. |

A switch that was losing some packets goes missing anew when it reports none. With `suspected = false`, no alert ends as `no_longer_seen`.

## Details as built in 0.8.0

### Which queries can be suspected

| query | can be suspected | why |
|---|---|---|
| `filter syns > 30_000`, and then `filter syns > 2 * segments` | yes | The missing switch can only add SYNs. |
| `filter syns - ends > 10_000` | yes | It needs over 10,000 SYNs. |
| `filter sources > 10_000`, and then an anti join or a `top` | yes | Every row has passed the filter. |
| `filter syns > 2 * segments` alone, `filter n < 100`, or `top` alone | no | Silence can make such a row. |
| a count of the rows that an anti join leaves, with no threshold before it | no | The missing switch could lower that count. |

To a query with `previous` or `earlier`, the end of a drain looks like a jump in traffic. So while a result has [`back_from_drain`](../docs/reference/results.md#a-result), its rows make no alert certain, unless their `switch` is another one.
They start suspected alerts, which become certain if the rows outlast that. With `suspected = false`, they start certain ones.

If a switch goes missing during the end hold, or after the alert's first window begins to lose packets or stops counting how many, the attack may have vanished with it. Even a suspected alert outlasts the former. The alert then stays open until that switch is back, or you [drain](../docs/operations/members.md#a-switch-that-stays-down) it.

The same holds while a link is down that failed after the alert's first window, even if its switch was already losing packets.
