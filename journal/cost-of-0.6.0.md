# What the fixes of 0.6.0 cost

Release 0.5.0 (6206c9e) and the fixes ran alternately, three times each, on a machine that ran nothing else. The scenarios are the small ones, with 20 switches and seed 901, unpaced and checked against `reference`.
No result was wrong, missing or doubled in any run.

| at 1eed8f8 | 0.5.0 | with the fixes |
|---|---|---|
| queries admitted | 106 | 106 |
| `small-storm`: exact results | all | all, with 7% more tuples at the peak |
| `small-surge`: exact of 1,994 | 1,937; 1,934; 1,942 | 1,941; 1,953; 1,950 |
| `small-surge`: rows named | 95.8 to 96.6% | 97.2 to 97.8% |
| `small-surge`: delivery at p99 | 2.64 to 2.72 s | 2.64 to 2.76 s |
| `reference` on a two-way pcap of a million packets | 0.095; 0.144; 0.127 s | 0.762; 0.722; 0.736 s |

The last is the price of [comparing packets soundly](bug-copies-taken-for-proof.md).
