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
