# Accounting for a router's ports and sub-agents

**The problem.** The reader took what it heard to be everything, once. Testers showed bounds that were twice too high or over ten times too low, in windows that were called `checked`, and alerts that were `cleared` in the middle of a flood.

**The rule.** Every sub-agent and port that a router has shown is accounted for in each window, against too few samples and against too many. What is not accounted for widens the bounds or names the router, and `status` says why.

## Windows that await counters

| option | verdict |
|---|---|
| No upper bounds until counters confirm a window. | With the usual 30 s, no result would ever have any. |
| Hold results back for the counters. | Alerts would start 30 s late. |
| Results say how many windows still await counters, and those do not count towards an alert's end hold. | Chosen. Bounds and starts stay as they were, and an end waits for at most one period. A shortfall arrives as doubt, which starts the hold again. |

The recording gets the same news as a `Hindsight`. For its first 31 s a switch awaits all windows, as the router may not have shown all its ports yet.
The rule also holds back `no_longer_seen`. A router that sheds half its samples leaves a flood under the estimate and not ruled out, and a blocker withdraws its rule at that end too.

## Too few samples

- A port without samples is judged by the router's sparsest rate. Bundles, VLANs and other virtual ports are not, as their packets are sampled elsewhere.
- A trickle, as on a port for management, raises all upper bounds and does not name the router. Naming it would have made nearly every real router `partial`.
- One second's test needs 5.6 deviations, which is 9.7 of a window of 3 s, while its bounds allow for about 6.5. So spans that lack over a twentieth are added up.
- A source's pool is read twice a second, and only when it has moved. One that the port's counters contradict is not read again, as it may count both directions.
- A sub-agent is overdue after 1.25 periods of any of its ports' counters. One without counters is if it had sent steadily.
- There is no setting to retire a sub-agent. A setting takes a restart, and that alone forgets it.

## Direction

A sample is of ingress if its source is its input, and of egress if it is its output. The bundle that a port's counters name stands for the port. Other samples are unclear: hairpins, subinterfaces, unnamed bundles and several outputs.

| option for an unclear sample | verdict |
|---|---|
| Count it, as before. | Twice the truth. |
| Let each port's counters decide. | Not built. An uplink that passes as ingress, beside a port that counts by half, gives 1.5 times the truth. |
| Count it in full once any port's counters need its unclear samples. | The property test failed at seed 121: egress of 15% hid within a port's tolerance. |
| Leave it out if its input is sampled itself. Otherwise count half, and all only once the whole agent has shown no sign of egress. | Chosen. The other half raises upper bounds. |

The property test found two more faults of ours. A bundle's members are learned one by one, so for a period a packet counted 1.5 times. And a port whose counters stood still passed for checked.
Where directions cannot be told apart, samples from egress can make up for shed ones, so such a router's windows stay `unchecked`.

Of the public datagrams, `sflow-expanded.pcap` is unclear by a subinterface, and two samples of `sflow-several-outputs.bin` by their ten outputs. All of `sflow-lag-two-rates.bin`, `sflow-vlan.bin` and `sflow-ethernet-record.bin`, and two more of the former, are of egress. The rest are of ingress.
The first of those three names bundles by numbers that are no `ifIndex`, which does no harm. The last strips 14 bytes and has no checksum.

## What it costs

On 300 healthy routers of the property test, against the reader of 0.8.0:

| | |
|---|---|
| the width of a flood's bounds | at most 1.001 times, and 0.97 on average, as some had counted twice |
| an alert's start | the same window, but for six that had counted twice |
| an alert's end | at most 10 windows later, with counters every 30 s |

A router that samples bundles or subinterfaces at ingress has half its lower bounds until its ports' counters have come twice, and for good if it sends none.
While a long window is open the unit is held, so a denser rate narrows no bounds until then, and after a change of rate queries that mirror packets lack this router.
In three alternate runs of `bench/sflow_rate.py` on a shared host, a second of CPU time took 1.64, 1.70 and 1.81 million samples, against 1.72, 1.84 and 1.84 million for 0.8.0. That is about 5% fewer.

## The test of real exporters

Its two judged windows were too wide whenever the sender or an exporter had waited for a core, and rightly so: 71 of 794 under load. We first gave them a higher priority, and asked for any two of four windows to be narrow. With four copies of the test on three cores, that still failed 3 of 20 runs.
The distance from the estimate to the lower bound does not depend on stalls, and is now judged in all four windows. The whole width is judged only if the sender was never 20 ms late.
`Lag.DoubtsFewSamplesOfARouterThatSendsInBatches` holds every window to that width in virtual time.
pmacct sends counters every 20 s, so no alert could have ended between the test's faults. The test lists its port as unsampled.
