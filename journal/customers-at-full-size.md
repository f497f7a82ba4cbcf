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

The next sections tried to close that gap. **They helped the other windows, and not this one.**

## Slices of equal cost

These runs replay one recording of seed 612, on the rig and in virtual time, with the sum due in the third of four windows. Each is one run, and **answers were not checked.** Pins are those of the first run.

Slices were shared among bands by their cells, and the dearest took 63,000 tuples where the mean was 29,000. A plan now gives training's price for each band (`fetch/band_slices.h`).

**A wrong guess was that those prices would do.** They are 3 times too high for the lowest band of `sources`, and up to 5 times too low for the middle ones, whose close keys are fetched pair by pair.
With slices in proportion to them, `sources` had 14,485 affected entries in its first window, where it had had 15.

A band in a part costs next to no tuples, so a slice can mix bands whose errors differ. This model takes the measured cost of each band, and gives the dearest slice over the mean.
That of `sources` comes from the throttled run, with a guess at what it lacked.

| a band's length | places in a slice | `amplification` | `syn` | `sources` | pairs of a band and a slice |
|---|---|---|---|---|---|
| its price | 1 | 1.5 | 2.1 | 5.4 | 88 |
| its price | 4 | 1.3 | 1.3 | 2.0 | 277 |
| the same for all | 4 | 1.2 | 1.7 | 1.6 | 279 |
| the root of its price | 1 | 1.7 | 1.5 | 3.4 | 88 |
| **the root of its price** | **4** | 1.2 | 1.3 | 1.4 | 275 |
| the root of its price | 12 | 1.2 | 1.2 | 1.2 | 749 |

In the replay, the parts of `sources` then took 19,000 to 45,000 tuples, and those of `syn` 12,000 to 22,000.
Each pair is a question to every switch. In the first window that cost `syn` 2% more tuples and `amplification` 9%. The CPU time of switches and nodes was not compared, as the machine was overloaded.

`small-customers`, seed 1502, 21 windows, with live plans and all answers checked, had 64 exact results of 64.

## Who waits for the sum

| `sources`: affected entries, and prefixes among them | first window | second | the sum is due | next | `syn` when it is due | the sum |
|---|---|---|---|---|---|---|
| before | 15; 0 | 206; 4 | 9,116; 575 | not run | 1,348 entries | exact |
| mixed slices, and the sum asks last until 2.4 s | 5; 0 | 17; 0 | **90; 9** | 438; 7 | exact | **7,391 rows of 10,000** |
| **mixed slices, and runs count on their deadline** | 5; 0 | 17; 0 | 8,273; 875 | 58; 0 | 40 entries | exact |

`amplification` was always exact. In the third line, a run may count on the time to its deadline for as many tuples as long results take at its node, in its window or the one before. That rule has no run without the mixed slices, nor they without either rule.

The window needs 5.3 million tuples. A node's share is under 30,000, and comes free every 1.08 s, so three turns give at most 5.7 million if no node ever idles. The fourth begins at about 3.3 s, and the deadline is 3.5 s.
When the sum went first, `sources` got 1.3 million of its 1.9, in three rounds. One part then fell short, which stops the others at 2.6 s.

When the sum went last ([the patch](trials/long-result-last.patch)), the nodes took 5.24 million, and the sum lacked only 44,000. The rows that it lost were probably findings, for which its owner had no room beside the next window's runs.
Reserving those might make all four good, but a bill's exactness would then rest on a margin of 0.1 s, so it was dropped. A later deadline would weaken the promise of delivery.
What is left is to need fewer tuples, of which 82% are listed entries.

## One short band cost every customer

[At full size](third-run-on-many-hosts.md#10000-customers), `sources` had entries that cover all keys in 4 of 21 windows. `small-customers` with a budget of 4,000 shows why, in half a minute on the rig.
A band's prefixes lie scattered among the other bands', and a part sends at most 17 patterns for its unnamed keys. Those merge into `0.0.0.0/0` and `2600::/12`. A part whose findings are cut to fit merges its rows likewise.

| option | verdict |
|---|---|
| Parts send the real prefixes. | Not built. That is about 1,400 tuples for each of a part's bands, just when the owner has none to spare. |
| The owner narrows a part's wide rows to all its bands' prefixes. | A part has four bands or more. Kept for merged rows, and for those of an older node. |
| A row says which band it is of, and the owner takes that band's prefixes from the program. | Chosen: `fetch/band_scopes.h`. It costs no tuples, and no scheduling changes. |

Cells and slices are hashed within a band, so nothing narrower than the band is true. A result keeps the wide entries if the narrow ones would be over 16,384, or over seven eighths of an IP version's prefixes. It also keeps them while a switch is missing: a review found that merged prefixes can be fewer than that even then.
Without the latter, `amplification` had up to 7,000 entries that spared no customer. A limit of a half gave up the gains of the last two lines below.

These are single runs of seed 1501, in virtual time with live plans. Every result was compared with the reference, and none was wrong.

| customers with no affected key, % | `sources`: before | after | `amplification`: before | after |
|---|---|---|---|---|
| `small-customers`, a budget of 4,000, 21 windows | 42.9 | 47.4 | 57.1 | 57.1 |
| 120 customers and 8 million packets a second, a budget of 12,000, 12 windows | 89.9 | 92.4 | 100 | 100 |
| the same with 9,000 | 72.4 | 72.4 | 83.3 | 84.6 |

**The gain is small at this size, and was not measured at full size.** In the first line most customers have the lowest limit, and so share a band. In the others, most bands fall short together.
At full size, no range of limits with a ratio of 1.45 has over 14% of an IP version's prefixes for `sources`. If one band fell short in each of the three untraced windows, the score would rise from 80% to about 93%.
It cannot reach 99% while most bands fall short in the window of the sum. A part that falls short also stops the others at 2.6 s, which is meant to save tuples for a result that cannot be exact, and now costs their bands' customers. That rule is the stream node's, and was left alone.

## One run with a cutoff for each region

This was not built. Mixed slices give what it was wanted for, which is parts of equal cost. A model gave it 26% fewer tuples than bands with a ratio of 2, and finer bands should have about half of that.
That is 0.4 million a window, of the 0.6 that `sources` lacks beside the sum. Bands also differ in their sampling, and stored plans have a leaf for each, so `BandRun` could not be deleted either.

## Editing a table

A band's pins belong to its list of prefixes. Bands now begin only at eight fixed steps in each doubling, so one edited row leaves the others alone: at full size 3 of 84 views started without pins, and all four queries stayed whole.
That admission took 6.4 s on busy cores, and 4.4 s once the index of the training sample remembered eight times more prefixes.

With 40,000 rows, ten real switches and four cores, an edit was answered in 4.1 s. It took effect three windows after the one in which it was sent, and every result was exact.

An edit of a million rows took 4.7 to 6.4 s, against 9.2 to 10.9 s before, on the same four cores. Columns are sorted by their own types and side by side, large records are compressed in pieces, a row's bound is guessed from the last row's,
and the command reads the table while the planner does.

### Quicker edits

`bench/table_edit.py`, with ten real switches and all four queries. **The machine ran 50 to 150 threads on 22 cores,** so the times are rough, and the planners' CPU time says more. That is of all three, over three changes, with their other work.

| | before | after |
|---|---|---|
| 40,000 rows: answered in, seconds | 3.8, 4.8 | 1.1 to 1.3, in five edits |
| in force, windows after the one in which it was sent | 3, 3 | 2, each time |
| a million rows: answered in, seconds | 9.9, 20.8 | 3.9, 4.2, 4.3; and 7.3 under the profiler, at a higher load |
| the planners' CPU seconds | 74 | 19 |

The times before were under the profiler. All 73 results during the five edits were exact; they were not compared with the reference.
A plan must be ready 1.5 s before its first window, so an edit that takes under 1.5 s is always in force within two.

| change | the planners' time before; after |
|---|---|
| A layout checks hundreds of programs, and each put all routes in hash sets twice. They are now sorted once, and remembered. | With 40,000 rows, 57%; 9% |
| Queries were priced before the queue, in it, and for some retries. The first now hands on its drafts. Rows' bounds are found by code, and bands without sorting all rows. | With a million, 28 s; 1.8 s |
| Plain lines skip libcsv, and columns are encoded and sorted side by side. | With a million, on the request's thread, 10 s; 3.9 s |

**The target of 2 s for a million rows is missed.** An edit still takes about 0.8 s of CPU time to parse the JSON, 1.3 s to read, hash and compress the table, and 0.6 s to price it, one after the other.
Sending only the changed rows was not built. The command would still parse the file to find them, and a table's id is a hash of all of it, so that would save little more than the JSON.

## Faults

`src/sim/customers_test.cc` edits a table 237 times over 30 seeds, under two queries with bands and a sum by customer, through 380 faults of nodes. The fault test's form `mixed` gained a count by customer.
It ran once on real processes, on a busy machine, and every promise held.
