# How a stream node decides what to ask

## Problem

Reporting every cell costs more than the cluster's whole budget for one network-wide query. Switches must
stay silent about what cannot matter, for any query that the language allows, and the silence must be
provably safe.

## Options

**Where the threshold comes from.** A pattern match for `count > N` would miss `syns - ends > N` and
ratios, and would be a second statement of what each operator means. Instead the planner runs the
interval evaluator on a leaf with one unknown row, and bisects for the largest value that leaves the
query empty. That is about 40 evaluations of one row. It needs finite ceilings on counts (2⁴⁰ packets a
window), since `2 * unknown` could otherwise wrap around and prove nothing.

**Who remembers standing bounds.** On the switch, they would need versions and resends, and a successor
would not know what silence meant. They ride in each request instead. Requests grow by a few kilobytes,
which are not tuples, and a node with no memory is merely costlier. On kestrel-calm the first window,
which has neither standing bounds nor weights, took 1,860,000 tuples and the fourth 1,370,000.

**One pull of everything in doubt, or several rounds.** A key at 0.7 of the threshold costs 200 tuples to
read, and none to clear with a lower cutoff. So the run tightens first, at the price of a round trip.
Queries with nothing near their threshold, over half of them, still finish in one round.

**`previous`.** Keeping last window's rows on the stream node would be state to lose. The leaf is read
again from the switches' older snapshot, and only for the keys in doubt.

## What failed

- A tightening that a short grant cut off was asked again for ever, of the same first switches. The
  property tests found it, after it had cost a ten-minute benchmark.
- Grants were priced as if every probe would be answered, though most expect silence. On a node whose
  pool was busy, a report took 20 to 30 rounds instead of 4. Such probes are now priced at a third.
- A key's bound was summed over all switches that knew of its cell, which is quadratic in a crowded
  cell. It now starts from the cell's running total.

## Sweeps

The slowest 1% of results were the `carpet_bombing` reports, at 10 rounds on average and up to 16. Each row needs 65
hosts of a /24, and every switch holds the same popular ones. Fetches that doubled in size crept through the switches,
and found a few new hosts each time.

- A fetch now rides with the leader's reading, and one that meets repeats is followed by a *sweep*: every switch is
  read and asked for the elements that are not yet known, with room for four.
- Those repeats also made a thinner sample look plentiful, so the run skimmed, failed and skimmed again. A skim is now
  used only if its proof takes fewer elements than the count itself.
- Sweeping for a leading distinct count too took 11,900 tuples against 8,400, to save one round of eight: when many
  elements are lacking, all switches send the same first four. It was taken out.

## The largest entry left out

In the fault test a report on bytes was often throttled, though it needed only 760 tuples. Its cutoffs were smaller than a
packet, so the scan listed everything. The run could not know that, and priced a round of 1,900 to tighten 300 keys, which
found ten tuples. A busy node cut that round into five to ten. A list now comes with the size of the largest entry that it
left out, which replaces the cutoff, and that run takes two or three rounds where it took three or four.

## Details as built in c54366f8

### A window

- Cutoffs are split by where the traffic entered. A table that they hardly thin out is listed whole.
- A cell that is steadily over one switch's cutoff, but far from the quiet bound, gets a higher cutoff there: a *standing bound*.
- Keys that were near or over the bound twice running are asked about at once.

## Details as built in 0.8.0

Suppose that a query reports hosts with over 30,000 SYNs, and there are 200 switches. If no switch saw more than 150 SYNs for a host, that host cannot be in the answer, and nobody needs to mention it.
The 150 is each switch's **cutoff**. The cutoffs add up to the query's **quiet bound**, the largest count that every key can have while the query has no rows.
The planner finds that bound by evaluating the query over intervals, which works for differences, ratios and joins too. For `top`, it is the k-th largest value so far.

A stream node answers a query in **rounds** of questions, which together are a **run**. After each round it evaluates the query with a lower and an upper bound for every number.
For each row that is still in doubt, it takes the cheapest step that could settle it:

| step | what it asks | what it costs |
|---|---|---|
| scan | Each switch lists its entries over the cutoff. | A tuple for each such entry. |
| tighten | For a key that could still pass, the silent switches get lower cutoffs. | Nothing, if they stay silent. |
| partial read | A joined count is read at the few switches where most of the key's traffic entered. | A few tuples. It often rules the key out. |
| read | Every switch sends what it has for the key. | A tuple for each switch that saw it. |
| fetch | The switches send a key's spills, first a small sample and then more. | A tuple for each spill. |

No switch sends an entry twice, so a run costs at most about 1.2 times as much as reading its tables once. It ends when every row is exact, no step can help, or its time or tuples are spent.
Rows that are still in doubt become the result's `affected` entries, and the node tells the switches which keys to pin.

Each run leaves hints for the next. For example, switches that saw more of the traffic get higher cutoffs. Hints only choose the questions, so a wrong one cannot make an answer wrong.
