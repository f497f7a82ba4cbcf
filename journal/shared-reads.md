# Reading a hot table once

**Problem.** A surge's 4,000 victims at 200 switches are 800,000 tuples. Four network-wide queries led from the same table of SYNs, and each read it for itself.
They took 2 million tuples between them, and none was exact in any window. `syn_flood` named half of its rows.

The method is that of [looking ahead](looking-ahead.md), which is in every row here. "Third" is the surge's third window.

## Options

| option | verdict |
|---|---|
| One node reads the hot keys of all tables and publishes their sums | One record could carry every table's values. It needs a second protocol between nodes, and a set of hot keys that is the same at every switch, or sums are doubled. It does nothing for the first window. Not built. |
| The switch sends a record once if several asks in one pull want it | The parts would have to ask in the same instant. Not built. |
| Parts on one node take in each other's answers | Chosen. The ledger only records facts, so an answer to another run's question is as good as one's own, if one knows all that the asker knew. |

The last needs the same slices on the same node, whoever owns the query. That is **fixed placement**, against the placement in each window of
[spreading-queries.md](spreading-queries.md). Both are now built, and each is kept where it wins: a query is fixed only if it needs a quarter of the nodes and
shares its cells. A fixed part whose node is silent is placed like any other.

## What each step gained

| step | rows named in the third window, of 16,000 | exact, of the four | million tuples in all |
|---|---|---|---|
| placement in each window, slices of whole regions | 13,800 | 0 | 3.56 |
| slices with equal numbers of cells | 13,800 | 0 | 3.81 |
| fixed placement and shared reads | 11,100 | 0 | 2.53 |
| each region spread over many slices; sharers rank by a quarter of their price | 15,000 | 1 | 3.01 |
| followers ask about pinned keys by name; a part that cannot be exact reads no values | 16,000 | 3 | 2.27 |
| a part counts in a node's load by its share; floods pinned in covering tables | 16,000 | 4 | 2.00 |

In `hostile`, asking a follower about pinned keys without waiting for the scan, and ranking sharers by what they have had so far, took the second window's
rows from 11,000 to 15,400.

**These gains held only in part on fresh seeds.** The table is from seed 501, on which the changes were made. On seeds 601 to 603, 24 of 99 results of the
network-wide SYN counts were exact after the surge's first window, though most victims were named. One cause was a preview that missed a few victims; see [leased slots](leased-slots.md#the-preview).

## What failed, and wrong guesses

- **Sharing alone named fewer rows.** With fixed places a result needs every node, and slices of equal cells still held from 0 to 250 victims: customers' regions have many
  cells for their few networks. Only slices that take a little of every region were even.
- **We thought that views of the same regions had one id.** Each includes its query's name, so the first version shared nothing, and no test failed.
- **Four sharers counted four times in a node's load.** Every node then declined other queries' parts, and five of one query ended on its owner, which starved its fixed part.
- **Ranking sharers by the price of the whole result.** A throttled window overstates it twofold, and the two distinct counts, which named one row, went first.
- **Ranking all sharers alike.** On seed 502 a distinct count has 4,000 victims just over its threshold, which no sample can decide. It took 1.6 million tuples a window ahead of
  a steady report and of the SYN counts. Sharers now give way as they take more, a distinct count eight times as fast. That took the third and fourth windows from
  6 degraded results with rows each to 1.
- **Judging each sharer by its own rows.** `syn_flood` named few rows for the group's tuples, was ranked last as fruitless, and then named 30. One member's fruit now counts for all.
- **Naming before values in a part that seems able to finish** gained nothing measurable by itself: 8,900 rows in the first window against 7,000 and 9,100 without it.
  It is kept, as the later rounds of a follower depend on it to skip their glance.

The price: a part that is throttled before its scan ends now leaves wide prefixes in doubt, as its slices touch every region.
