# Four queries for 10,000 customers, all whole

**Problem.** After [direct routes](direct-routes.md), the distinct count `sources` of `kestrel-customers` was still coarse. It was priced at 4.4 million tuples, and its tables did not fit in the switches.

Full-size figures are from the rig, in virtual time with live plans, for three or four windows from cold. Each is one run. **Their answers were not compared with the reference,** as that costs more than the runs.
A window takes about 6 core-minutes, and as much again to count the sum by customer. The small runs were checked.

## Making it fit

`planner_bench scenarios/kestrel-customers.toml`. The lines that have no figure of their own were made in one step.

| change | what it does | its own effect |
|---|---|---|
| The cache keeps its two latest pairs. | Flows pass quickly, so a way that kept its first pair was mostly wasted. The pair that leaves the first way is charged as metadata. | On one switch's packets, in a model with 100,000 slots, a pair counts 1.13 times in place of 1.38. |
| Flows are measured by their opens. | A thin sample cannot count pairs, but it can count SYNs. A window is taken to have two flows for each, within 12 to 32 packets a flow. | The price fell from 4.4 to 2.1 million. The estimate is 280 million pairs, and the truth 222. |
| A band's cells follow its keys at one switch. | `amplification` had three cells for each key that the busiest switch sees. | With the next line, its tables went from 38 to 8 Mbit. |
| A band with a low threshold gets no sparse cells. | That rule is for one customer's query. | It had taken 28 Mbit for the two lowest bands of `sources`. |
| A band's cache holds hashes of IPv6 pairs. | See below. | A slot takes 192 bits in place of 514. |
| Bands are finer: a ratio of 1.4 in place of 2. | There are 28 in place of 17. | With the line on sparse cells, the price of `sources` fell to 1.4 million. That of `syn` fell from 1.01 to 0.79 million. |
| A short query may use a long one's tuples. | The sum reserves 2 million in every window, and needs them in one of 20. | Without it `sources` ran beside a fallback, where all its parts must fit at once. It got 60,000 tuples. |

The factor of two flows for each open fits this generator, and was not tried on a real capture. No estimate is ever higher than it was.

At first every cache of flows kept its latest pairs. That took the storm's plan from 2,984 to 4,071 bits of metadata, of 4,096, and cost it all 14 prefix rows. So tables with wide pairs keep the old cache and the old estimate.

### The bound for hashed pairs

A new pair is dropped only if its hash equals one of the two in its set. The hash has 95 bits, from two seeds that are secret and new in each window. If it behaves as a random function, that has probability 2⁻⁹⁴ for each pair,
and so 2⁻⁵⁴, or 6 × 10⁻¹⁷, for 2⁴⁰ packets. The [sampling bound](sampling-bound.md) is 2⁴⁶ e⁻⁶⁹, or 8 × 10⁻¹⁷, so such a table's bounds fail with probability under 1.4 × 10⁻¹⁶. No bound is widened.

A prototype charged 63 bits. That gives 2⁻²² for as many packets, so each upper bound would need one more, and a key exactly at its threshold could never be decided.
The emulator computes the two hashes, so only bands use them. No table of the storm does.

## Making it finish

| `sources`, first window of seed 611 | million tuples | rounds | throttled parts of 64 | affected entries |
|---|---|---|---|---|
| as planned above | 1.50 | 31 | 33 | 24,878 |
| **A list is a flood only if a third of its readings are of keys over the bound** | 1.69 | 9 | 1 | 4 |

A part took 25,000 entries for a flood, and spent its time on naming benign keys. Switches list their largest entries first, so a real flood fills the first answers with victims.

Three more changes have no run of their own.

- A query that is planned to need most nodes gives each slice a fixed node, so that three such queries load all nodes alike. Both lines above have it.
- A band watches only its keys with rows. With the second line, `syn` fell from 1.22 to 1.06 million tuples in its second window.
- A sixth of a band's spills are reserved for its pinned keys, which takes 86,000 from the switch's pool. Seed 612 has that, and seed 611 does not.

| | before, seed 611 | seed 611 | seed 612 |
|---|---|---|---|
| `syn` and `amplification` exact | 8 of 8 | 6 of 6 | 8 of 8 |
| `sources`: affected keys in each window | all | 4, 43, 66 | 7, 30, 80, 78 |
| its rows | 0, 0, 0, 1 | 1, 5, 19 | 4, 13, 20, 44 |
| million tuples a window | 1.9 | 3.3 | 3.3 |
| the counts' delivery from the third window, seconds | 1.3 to 1.4 | 1.5 to 1.7 | 1.4 to 1.9 |

One of the 80 entries was a prefix. Apart from that, over 99% of the customers were exact. The attacks are still building up in these windows, so a longer run may be worse.
The switches count the same six tables as before, with more spills. Their CPU time was not measured on an idle machine.

| checked, with live plans | before | after |
|---|---|---|
| `small-hostile`, seed 971, 12 windows: exact, of the results with rows | 84.9% | 85.2% |
| `small-customers` with a budget of 24,000 and a flood on 3,200 hosts, seed 1201: rows named of `syn`; of `sources` | 88.5%; 2.0% | 99.9%; 2.3% |

The second column there also has a faster pipeline, lacks the reserve for pinned keys, and has the new cache for wide pairs too.

## The window in which the sum is due

That was the third window of seed 612. The table above has it with an empty sum. With the real one, the sum was exact after 2.4 s, and so were both counts. The nodes took 4.9 million tuples, and `sources` was throttled in 57 parts, which affected whole prefixes.
**So over a minute, `sources` is about 95% exact by customer, and not 99%.** All four need 5.3 million, and nodes plan to end a run by 2.8 s, which allows about as many if all nodes have the same load.

Two things would close the gap. Such a run could count on the time up to the deadline from its start. And slices are shared among bands by cells, so the dearest take 63,000 tuples where the mean is 29,000.
A release must keep that sharing while older nodes run its parts, so better weights must come with the plan.

## One run with a cutoff for each region

This was not built. A model gave it 26% fewer tuples than bands with a ratio of 2, and finer bands should have about half of that. Bands also differ in their sampling, and keep a flood in one from the others.
Stored plans have a leaf for each band, so `BandRun` could not be deleted either. Its real gain would be slices of equal cost.

## Editing a table

A band's pins belong to its list of prefixes. Bands now begin only at eight fixed steps in each doubling, so one edited row leaves the others alone: at full size 3 of 84 views started without pins, and all four queries stayed whole.
That admission took 6.4 s on busy cores, and 4.4 s once the index of the training sample remembered eight times more prefixes.

With 40,000 rows, ten real switches and four cores, an edit was answered in 4.1 s. It took effect three windows after the one in which it was sent, and every result was exact.

An edit of a million rows took 4.7 to 6.4 s, against 9.2 to 10.9 s before, on the same four cores. Columns are sorted by their own types and side by side, large records are compressed in pieces, a row's bound is guessed from the last row's,
and the command reads the table while the planner does. The target is 2 s. The whole file still travels as JSON and is parsed and stored again, so the next step is to send only the rows that changed.
