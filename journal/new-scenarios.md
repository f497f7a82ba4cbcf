# The outage, mixed and customers scenarios, and the alert scores

**Problem.** Every hard case so far was a SYN flood, on a network whose switches were all up, with 200 customers. Designs were tuned on those, so
nothing showed how much of their gain came from that one shape. `check` could not score an outage either. It set a window apart whenever a result
*said* that a switch was missing, so a node that blamed a healthy switch took its own misses out of the score. It knew nothing of alerts.

## The first scores

Seed 1, unpaced, with real processes. Every result was checked, and none was wrong, missing, doubled or refused. None named a healthy switch.
The stream side and the switch work as in 0.6.0, with suspected alerts added where the table says so. **The 200-switch runs had a hundredth of the packet rate,** with the full registers and budget, which flatters them.

| 20 windows | `small-mixed` | `kestrel-mixed` at 1% |
|---|---|---|
| exact: of all results; of those with rows (target 90%) | 97.7%; 89.3% | 99.0%; 94.5% |
| the same in the surge's windows, of those with rows | 84.3% | 91.5% |
| queries that the surge misses (target 99.5%) | 100% | 100% |
| worst kind, `many_source_ddos` | 3 of 18 | 7 of 36 |
| attack rows named (target 90%); in their first window | 49.7%; 28.9% | 53.3%; 35.0% |
| victims that got an alert | 567 of 1,631 | 2,267 of 28,051 |
| seconds to those alerts: p50, p99 | 0.12, 15.2 | 1.16, 9.5 |

The exact share hides the failure. The surge reaches only a few queries, and those lose half of their rows. At 200 switches, 31 of the 34 degraded `udp_amplification` results give `overflow`,
and 3 give `throttled`. So the switch loses the information, and more tuples would not help. A query can also hold only 1,000 alerts, and this surge has 16,384 victims.

| | `small-storm` | `small-outage` | `kestrel-outage` at 1% | `small-outage` |
|---|---|---|---|---|
| windows; suspected alerts | 200; yes | 200; yes | 20; yes | 20; no |
| victims at twice the threshold, alerted in time (target 99%) | 57 of 57 | 56 of 57 | 7 of 7 | 3 of 4 |
| timed against | the truth | the storm's run | the truth | the truth |
| all victims alerted | 106 of 106 | 104 of 106 | 11 of 11 | 8 of 9 |
| false suspected alerts (target under 2%) | none raised | 0 of 39 | 0 of 2 | |
| attack rows named | 99.4% | 73.3% | 84 of 86 | 76 of 78 |
| seconds to alert: p50, p99, worst | 0.2, 1.66, 15.2 | 0.2, 3.2, 15.2 | 0.2, 2.02, 2.02 | 0.2, 0.32, 0.32 |

The one miss with suspected alerts was a `superspreader`, and the one without them a `suddenly_popular`.

**A wrong guess:** that the scenario's own 20 windows could test a target of 99%. They hold four to seven such victims, and 200 windows hold 57.
Neither scenario has been run at the full rate.

## Taking a switch down

| option | verdict |
|---|---|
| Kill the process, as the fault tests do | It needs a supervisor that knows the scenario, and an unpaced replay waits for every switch. |
| Drop the packets in the generator | The reference would lose them too, or need other packets than the switches. The switch would also keep its snapshots and pins. |
| Replace the switch's role inside its process | Chosen. The new role's timeline starts after the outage, so it knows nothing, by construction. |

On a clock the switch drops its own messages. Unpaced it cannot: it counts a whole window at once, and only the stream nodes know the virtual time. Their host also
stops time until a pull is answered, so a silent switch would hang the replay. So there the host loses the messages. A switch is told to begin a window 40 ms early,
and pulls that are in flight then are lost too, or their fate would depend on a race between real processes.

An unpaced switch that is out still gets its plans, as the conductor waits for that. This can flatter the first window after its return.

One switch of 20 is 5%, not 1%, so `small-outage` is the harsher of the two. If all the switches changed on the minute, a run of 20 windows would never see one go down or return. So they
change one at a time: in windows 5 and 15 at full size, and in window 10 on the small network.

## What the descriptions left open

These were settled before any run, and not changed afterwards.

| question | choice |
|---|---|
| The mixed surge's rate | The hostile surge's packets a second, while a burst lasts. Gaps are log-uniform from 0.2 to 3 s, so bursts fill about 28% of the time. |
| "Comes twice" | Five windows each, three apart, to the same victims. Hostile has ten windows too. Its nets are not replaced, as the victims are to number 16,384. |
| A fifth of it is IPv6 | A fifth of the packets, on 13 of the 64 nets, each a /48 with 256 hosts. |
| The attack in training | A hundredth of the surge, on other nets, in the last window. The planner's sample at full size comes from that window alone. |
| 40,000 prefixes | 10,000 IPv6 and 30,000 IPv4. Drawn from /12 to /22, those would need 1.3 times the IPv4 space. They now start from /15, and grow to /12 only for a customer that needs the room. |
| The three limits | A count, a sum and a distinct count: SYNs, amplified bytes and sources. |
| Attacks that last or ramp | A tenth last three minutes, and a tenth rise for one. |

The full table takes 38 core-seconds to draw, as each of its 60,000 limits comes from the model of benign traffic. A planner that loads it at its start will feel that.

## Scoring alerts

`check` feeds the results to the planners' own `AdvanceAlerts`, so the rules are written once. That code is not independent of the product, and so it lives in `scoring`, apart from `reference`.

- **When an alert is due.** The target says "the storm's time". That takes a second run, so it is an option. The default is the time at which the true results would raise the alert, which is never later, but for slow connections.
- **False.** A suspected alert is false if its key is not true in the window in which it starts, even if it becomes true later.
- **Delivery.** Results carry no times, so the statistics now list them. The planner's step from a result to its stored event is left out, as an unpaced run has no clock for it.
- **An outage leaves no ordinary window.** Some switch is always down, so `exact` is 0 of 0 there, and the alert scores are the measure.

## The old scenarios are unchanged

`gen` from 0.6.0 and from this change gave the same hashes for: the queries of all 15 scenarios; twelve windows and the training of eleven of them at up to 40,000 packets a second, `kestrel-storm`, `-surge` and `-hostile` among them;
and seven windows of `small-hostile` at its own rate. Only `config.toml` differs, by the new setting for suspected alerts. `reference` also gives the same true results around the attacks of those seven windows.

## Details as built in 0.8.0

### The score

Several scores count **attack rows**. These are the true rows that hold the addresses of a running attack, in the attack's own query or in one that is not known to have had that row just before.
A row's size is its value divided by the threshold.

| key | meaning |
|---|---|
| `queries_checked`, `results_checked` | How much was compared with the truth. |
| `wrong`, `missing`, `doubled`, `out_of_order`, `refused` | Faults. `faults` describes the first 20. |
| `results_naming_healthy_switch`, `healthy_switches_named` | The results that name a healthy switch as missing, and those switches with their windows. |
| `alerts` | See below. |
| `windows_with_switch_missing`, `exact_with_switch_missing`, `attack_rows_named_with_switch_missing` | The windows with a switch really out, and their own scores. |
| `complete`, `complete_compared` | In those windows, the share of complete results, taken as for `exact`. The second key tells how many of the degraded ones among them were compared with the truth on the other switches. |
| `by_customer` | For each query that looks addresses up in a table with a column `customer`: the customers, over all windows, none of whose keys an `affected` entry may cover. |
| `rows_named_over_limit`, `rows_named_of_unknown_size` | For each such query that compares a value with a column of the table: the true rows at 1.2 times their limit or more that are in `rows`. If the query does not output the value, only an attack's rows have a known size, and the second key has the others. |
| `exact` | The share of exact results among `all` that were owed, and among those whose true answer is `not_empty`. `share` is the lower of the two. |
| `undecided` | Degraded results without rows or a truth. They count as not empty. |
| `exact_labelled`, `exact_in_surge`, `exact_missed_by_surge` | The same as `exact`, for three groups: queries with a `kind` label, all queries during a surge, and those that the surge does not touch. |
| `worst_query`, `worst_query_exact`, `worst_query_over_all` | The query with the lowest share, that share, and the lowest `all` share. |
| `worst_kind`, `worst_kind_exact`, `worst_kind_in_surge`, `worst_kind_in_surge_exact` | The `kind` of query with the lowest exact share, and that share, over the whole run and during a surge. A query without that label is a kind of its own. |
| `narrow_entries` | The `affected` entries that are no wider than a /24 or /48. In a query without an address key, any entry that does not cover all keys counts. |
| `entries_covering_all`, `entries_covering_all_later` | The entries that cover all keys, with and without a surge's first window. |
| `attack_rows_named` | Attack rows that are in `rows`. A slow-connection attack counts from its third window. |
| `attack_rows_named_first`, `attack_rows_named_later` | The same in an attack's first window, and after it. Each new set of a moving surge's victims is an attack. |
| `attack_rows_named_at_twice`, `attack_rows_named_of_unknown_size` | The same for rows at twice their threshold or more, and for rows that may be. |
| `attack_rows_exact`, `attack_rows_exact_outside_surge` | Attack rows that are not in doubt, from the attack's third window on. The second key leaves out the queries that a surge is hitting. |
| `detection`, `detection_by_kind`, `detection_by_size` | Of the attacks that caused a true row in their own query, those that raised an alarm. Also the seconds from the attack's start to that window's close. |
| `false_alarms`, `false_alarms_by_kind` | Alarms whose key is not in the true answer. An alarm is a key in `rows`, or in the `sampling` strategy's `suspects`. |
| `by_kind`, `by_window` | The main shares for each kind of query, with the `reasons`, and for each window. |
| `misses` | For each kind of miss, its queries and windows. |
| `floor_tuples_per_second` | With `--floor`, the fewest tuples that could give the true results: one for each true row and each switch that saw a packet of it. It leaves out queries that never group packets by all their output's keys. |

### Outages

`check` knows a scenario's own outages. Tell it of any other with `--down SWITCH:FIRST:LAST`, where windows are numbered as in results.
At all other times a switch is healthy, and a result that names it is a miss like any other that is not exact.

No result can be exact while a switch is down. One is **complete** if its only doubt is such switches, and its rows and suspects are the true answer on the others.
`check` evaluates it again without those switches, and counts it as wrong if its keys differ. It takes a result at its word if a switch is `partial`, if the query reads past windows, or with `--truth` and no `--decide`.

A window is scored separately if a switch was out in it. The same holds if one of its results names a switch that went out within the next two windows,
or that was down in a window which its `previous` reads.

### Alerts

`check` raises alerts from the results by the planners' own rules, with the run's `[alerts]` settings. A **victim** is the key of an attack row, in a query whose
alerts are not off. It counts once for each attack and query. An alert that is already firing counts too, but the one that stands for a query's further rows does not.

| key in `alerts` | meaning |
|---|---|
| `victims_alerted` | Victims that had an alert, certain or suspected, by the last window whose true answer holds them. |
| `windows_to_alert` | For those: from the first such window to the alert's. It has `p50`, `p99`, `worst`, and their number in `of`. |
| `seconds_to_alert` | From the close of that first window to the delivery of the result that started the alert. It needs `--stats FILE`, and covers the first 200 windows. The time that a planner then takes to store the event is not in it. |
| `victims_at_twice_in_time` | Of the victims that reach twice their threshold in any window, those whose alert came at most one window after it was due. Victims that are never due are left out. |
| `false_suspected` | Suspected alerts whose key is not in the true answer of the window in which they start. |
| `suspected_unchecked` | Suspected alerts whose first window has no truth. |
| `victims` | With `--events FILE`, each victim with its `seconds_to_detect` and `seconds_to_alert`: until its first certain event, from the attack's start and from the close of its first true window. Each line of the file has the Unix time of an event's arrival, a space and the event. |

An alert is due when the true results would raise it, and for slow connections no sooner than the attack's third window. With `--baseline`, it is due when another run raised it:

```sh
needlepoint run --scenario scenarios/small-storm.toml --windows 200 --out storm.jsonl
needlepoint run --scenario scenarios/small-outage.toml --windows 200 --out outage.jsonl --stats stats.json
needlepoint check outage.jsonl --scenario scenarios/small-outage.toml --windows 200 --stats stats.json --baseline storm.jsonl
```

Twenty windows hold only six attacks, so use a longer run for these shares.
