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

The last is the price of [comparing packets soundly](bugs/copies-taken-for-proof.md). It was not timed again after the search for late copies was added.

With the later fixes, among them the rule for a full cluster and the limit on a run's work, on seed 902:

| at f9071f5 | 0.5.0 | with the fixes |
|---|---|---|
| wrong, missing, doubled or refused | 0 | 0 |
| `small-storm`: exact results | all | all |
| `small-surge`: exact of 1,994 | 1,929; 1,939; 1,940 | 1,926; 1,929; 1,934 |
| `small-surge`: rows named | 71.6; 72.6; 72.7% | 73.5; 71.9; 72.8% |
| `small-surge`: delivery at p99 | 2.88; 2.72; 2.72 s | 2.88; 2.72; 2.76 s |
| CPU for both runs and their checks | 199; 210; 203 s | 212; 218; 210 s |

At full size, four windows of `kestrel-storm` on seed 903 had no refusal and 1,999 results marked exact, in each of three runs of 0.5.0 and of 68a320d.
They took 228,000 to 230,000 tuples a second before, and 229,000 to 234,000 after. Those answers were not checked: the reference ran out of the time that it was given.

With the margin of registers, the stretches and the changes to slow runs, on seed 904. All 1,994 results of each run were checked:

| at 48440c7 | 0.5.0 | with the fixes |
|---|---|---|
| wrong, missing, doubled, late or refused | 0 | 0 |
| `small-storm`: exact results | all | all |
| `small-surge`: exact of 1,994 | 1,921; 1,916; 1,915 | 1,920; 1,922; 1,914 |
| `small-surge`: delivery at p99 | 2.64; 2.68; 2.68 s | 2.64; 2.60; 2.64 s |
| CPU for both runs and their checks | 191; 212; 194 s | 210; 201; 195 s |

With fair parts, the rate of mirrors and the limit on mirrors' memory, on seed 905. All results were checked:

| at 03d0355 | 0.5.0 | with the fixes |
|---|---|---|
| wrong, missing, doubled, late or refused | 0 | 0 |
| `small-storm`: exact results | all | all, with 2 to 4% more tuples |
| `small-surge`: exact of 1,994 | 1,909; 1,913; 1,910 | 1,906; 1,914; 1,910 |
| `small-surge`: attack rows named | 65.1; 62.9; 64.4% | 63.9; 64.1; 63.8% |
| `small-surge`: delivery at p99 | 2.92; 2.92; 2.76 s | 2.92; 2.92; 2.92 s |
| CPU for both runs and their checks | 199; 191; 190 s | 197; 193; 196 s |
