# Rows of earlier windows

**Problem.** A ramp from 100 to 12,800 sources in 24 s never fired `suddenly_popular`: each window had only twice the last one's sources, and `previous` reaches 24 s back at most.

A review named the traps beforehand. "The latest" result depends on timing. Missing or affected rows are intervals, never zero. The reference must use the true rows. Cycles keep doubt for ever.
The kept rows need a threshold. Rows read from the store are tuples.

## Who computes the kept rows

| option | for | against |
|---|---|---|
| A hidden second query | It gets admission, parts and its own threshold for nothing. | Every reader of the log must hide it. Two cursors must move in order, on two nodes, and its results must outlast the retention. |
| Two stages: x from the switches, and the rest on the owner | The first stage can be divided. | It fits only queries whose every packet passes through x. The second stage cannot ask the switches, so `sources > 4n` needs exact counts for every warm host. |
| **One run, with x's rows as further rows of the answer** | Any query works. The quiet bound, the remedies and the samples are found as before. One transaction commits both. | It runs on one node, and is cheap only if one threshold stands before both. |

Only the columns that are read are kept. So an anti join keeps keys, which repeat from window to window and are held once, and its count may still be sampled.

Rows are stored under the last window that reads them. One range deletion at `settled` then serves all queries, removed ones too. A key that is not there means doubt, so every window writes one.
That makes a blank stretch, a restore and a discard honest with no code of their own.

## A missing switch

One window with a switch missing makes every key a possible row, and so blinds an anti join for as long as it reaches back. In a large network that is always.
So such a window is kept twice: as bounds, and as the other switches saw it. Results take their rows from the first, and their suspects from the second, which keeps suspected alerts working.
For the same reason the stock template looks back five minutes, and not an hour.

**A bug that the simulator found at once.** The run had the earlier rows, but the step that assembles the result did not. It took the rows on the switches that reported for the truth, and called them exact:
15 of the first 31 seeds failed, while the property tests passed, as they give both one setup. The findings now say themselves which switches the earlier windows lack.

## Left open

- A successor reads every window's rows: 1.2 million tuples for an hour of 1,000 rows. Its results are degraded until it has. Storing changes, with a full list now and then, would cut that for steady keys.
- Rows with counts are evaluated anew in each round. A `reduce` that reads only earlier rows could be kept up to date instead, which would also lift the limit of 250,000.
- A new version has no past, even if only a label or a table changed. In its first minute, `newly_popular` names every popular host.

## Details as built in 0.8.0

The results of short windows cannot be added up to a long one, because a key may stay under every cutoff. So a query with `every` has long tables, which count for its whole window.

For a query with `earlier`, the rows to remember are committed together with each result. The owner also holds them in memory, and a successor reads them from the store, with a quarter of its share before other work. It waits up to 1 s for that, and less the later it begins. The windows that it has not read stay in doubt.
