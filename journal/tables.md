# Tables, bands and rates

**Problem.** A customer was a list of prefixes in a query's text, so 200 customers took 400 generated queries. A backbone has 10,000. Thresholds were also counts
of one window, so another window changed their meaning.

A review of the design named three traps beforehand. Store a table apart, under its hash. Give a row in doubt the range of every entry that it overlaps, and "no match".
And the lowest threshold sets the quiet bound, so group the thresholds. It also advised keeping the 40,000 prefixes off the switch, which did not work out.

## The language

| question | choice | why |
|---|---|---|
| Is a lookup a join? | No: a filter, and a step that computes columns. | As expressions, lookups pass through the existing rewrites. One before a `reduce` needed no new kind of table in the switch. |
| How does a plan hold a table? | By its SHA-256, also in the query's stored text. A process has each table once. | Everything that compiles or compares stored texts works unchanged, and a changed table is a changed query. |
| Where does it lie in the store? | Under the sequence of the plan that brought it. | Under its hash alone, deleting it would race with a change that brings it back. |
| Allow-lists | Every template takes `allow`. | Editing the stock texts would have stopped stored copies of them from being recognised, and so from running in their dual form. |
| Rates | A unit after any operand, worked out when the window is known. | The command compiles without knowing the window, and a table's column can be a rate too. |

CSV is read by libcsv. Of 68 variants of one file, as spreadsheets and people save them, none was misread. Three ordinary ones were refused at first: `12000.0`, `1.2E+04` and a header in
another case. The first two now read, and so does a key's name in any case. `12,000` stays text, with an error that names its line, as `80,443` looks the same.

`table_bench scenarios/kestrel-calm.toml`, once, on two cores of a busy machine:

| rows | CSV; stored | read | plan | unpack at a node |
|---|---|---|---|---|
| 1,000 | 35 kB; 10 kB | 0.007 s | 1.3 s, as the planner's first query | under 1 ms |
| 100,000 | 3.7 MB; 1.0 MB | 0.23 s | 0.19 s | 0.02 s |
| 1,000,000 | 38 MB; 10.5 MB | 3.6 s | 1.6 s | 0.34 s |

On a running demo cluster, `query add` of a million rows in five columns (52 MB) took 23 s. The command and the planner each parse it. The first results were exact.
That planner peaked at 700 MB, and the other planners and the stream nodes at 320 MB.

## Bands

In `kestrel-customers`, thresholds run from 100 to millions. A hashed cell may hold any customer's host, so without routes every cell must stay under 100.
These are the planner's estimates for `syn`, in million tuples a window, out of a budget of 6:

| routes in the switch | tuples | |
|---|---|---|
| none | 76 | All three queries are coarse, and catch only keys over 100,000 or more. |
| the 4,096 lowest, and one band for the rest | 77 | More prefixes than that have the lowest threshold. |
| the 32,768 lowest, and one band for the rest | 2.1 | That band also gets the half of all traffic that is no customer's. |
| all 40,000 | 1.0 | Three tables take 160,000 entries, and a switch writes 150,000 in a window. |
| 35,000, by pairing like neighbours | 1.3 | Chosen. All three queries get the same routes. |

A band is a whole run of its own, and each slice of a divided query lies in one band. A cutoff for each region would have been leaner, but changes the switch and the ledger.

| on the rig, virtual time, live plans, all windows counted | without bands | with |
|---|---|---|
| `small-customers`, seed 601, 20 windows: exact | 59 of 60 | 60 of 60 |
| the same: tuples a window; delivery at p99 | 37,600; 2.6 s | 12,000; 0.38 s |
| `small-customers`, seed 611, 60 windows: exact; attack rows named | not run | 180 of 180; 309 of 309 |
| `kestrel-customers`, seed 611, 5 windows from cold: exact | not run | **3 of 15** |

**The target of 98% is missed at full size.** That run was made before the switch had leased slots. It took 2.6 million tuples a window.

- `amplification` was exact from its third window, with about 500 rows. Benign traffic passes its limits, which were drawn from expected values.
- `syn` was throttled in every window, at 1.7 million tuples and 17 to 20 rounds, though over half of the budget was idle. It named 1, 12, 28, 52 and 57 rows.
  The cause was not found. Bands get slices by their cells and not by their tuples, and they share a part's budget by their grants, which are mostly left unspent.
- `sources` is coarse, at 64 times each band's threshold. It is priced at 5.2 million tuples, and one query may take 3. Without room for a cache, its cells count packets and not pairs.

**Wrong guesses.** That expected tuples could choose the number of routes: `amplification` has few packets, so its tuples hardly fell, while its cells did not fit.
Registers now count too. And that one query for each band would model the design: those fire at the band's lowest threshold, and gave ten times the rows.

## Left open

- A query with a join, a `top` or a second `reduce` gets no bands.
- Three queries with 35,000 routes left no entries for other network-wide queries, until [direct routes](direct-routes.md).

## Details as built in c54366f8

### Bands

Each prefix in a switch takes an entry in every network-wide table. A query therefore gets 256 of them, and 4,096 or 35,000 only if it would otherwise take a quarter of the cluster.
If the table has more, like neighbours share a prefix. If that is not enough, only the lowest and highest thresholds get their own, and all other addresses share a band.
Default switches can write 35,000 prefixes for three tables, and then have no entries left for other network-wide queries. Where its prefixes do not fit, a query runs without bands.
