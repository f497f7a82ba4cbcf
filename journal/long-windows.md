# Windows of a query's own

**Problem.** 6,000 slow connections that each speak every 15 s gave "absent; this is certain": a window of 3 s holds 1,200 of them. Operators also bill and report by the minute or the hour.

A review named the traps beforehand. Short results cannot be added, as a key may stay under every cutoff. The sample's seed changes each window, and only four snapshots are guaranteed.
So the table needs its own period, with its layout, pins and seed frozen across plans. Counters must be wider. A restart makes the whole period partial. `settled` and the release of snapshots must allow for windows without results.

## Choices

| question | choice | set aside |
|---|---|---|
| How do registers outlast a program? | Each long table runs in an emulator of its own, found again by a hash of its layout. | Carrying state across `Load`: kernels, classes and pools all point into the old program. The price is a second classification of each packet. |
| How does the layout stay the same? | The query holds a copy of its built tables, and each program gets that. | Freezing the inputs of the layout. Slots, pools and cuts each depend on the other queries, and any later one would silently restart a period. |
| Who holds a change back, the planner or the switch? | The planner. | A switch that keeps the old layout to the period's end runs a program that nobody checked, and stream nodes need plans of an hour ago. |
| How does a table grow? | Live usage marks the query as outgrown, and a plan is published for the start of its next period. | Never: a cluster without training would keep 1,024 cells for good. |
| A new version in mid-period | It counts beside the old one, and starts with the next whole period. | Taking the running table over works only if the threshold, and so the sample, is the same. |
| `previous` | The agent keeps a long table's snapshot apart, for as many periods as the table says. | Holding back `oldest_needed` keeps 1,200 short snapshots for one hour. |
| Spills | Fixed quotas, which count in full against every window's limit. A new table gets an eighth of what is left of half the switch's. | Drawing on the switch's pool, which is refilled each window. |

A switch decides by itself whether a period is whole, from when it got the table and from its gaps. So a mistake of the planner makes a result partial, and never wrong.

One thing would have given wrong answers, and was found by reading: a distinct count may be bounded by another query's count of the same packets, which must have the same period.

Another was found on a running cluster. A removed switch counts on while a result needs it, so it answered for the whole period, and the result was exact with packets from after its removal.
A moved switch's two processes could have counted the same packets. A switch that is a member for only a part of a period is now not read, and is named as missing.

## Counting by route

The fourth query of `small-customers` sums bytes by customer every minute. It counted by the table's longest prefixes, was priced at 332,000 tuples where the cluster has 120,000, and was admitted coarse.
A switch already routes each packet to a region by its address. So each outcome of the lookups now has a region of one bare counter, which is read under one address of that region.
The stream side looks that address up as before, and is unchanged.

| `small-customers`, seed 601, 60 windows, real processes, unpaced | the sum: exact | the three: exact | tuples in all |
|---|---|---|---|
| by the longest prefixes | 0 of 3 | 180 of 180 | 841,000 |
| by route | 3 of 3, with 2,000 rows each | 180 of 180 | 887,000 |

On seed 611, on the rig and checked against the reference, all 183 results were exact and in time, with a peak of 37,668 tuples a second of 40,000.

At the full size of `kestrel-customers`, the planner still admits the sum coarse. Its routes need about 80,000 entries on `net.dst`, and the other three queries take about 140,000 of the 150,000 that a switch can write.
`sources` is coarse too, at 5.5 million tuples of 3 million. Nothing was run at that size.

## On a running cluster

Two switches replayed three minutes at twice the speed. The table was edited in window 27, and the owners of two queries were killed in window 32, in the middle of the second minute.
All 186 results of the five queries were there, exact, and equal to the reference's. `held_connections` named the server with 6,000 connections in each minute. The second minute was summed by the old table, and the third by the new one.

## Left open

- `node restart` [waits](switch-restart.md#long-windows) for the next period of each long table.
- Pins that a result asks for arrive two windows into the next period, so they serve the one after. A preview in a period's last window would save one.
- A long table's room is not lent, so an older query cannot take it back. Its tuples are reserved in every window, though it needs them in one.
- A table may lie in other units under the next program, and the model does not charge for moving its registers.

## Details as built in c54366f8

### Long tables

A table can have a **period** of several windows. Its banks swap, and its pins and its sample change, only when the period ends. It counts on under any program that has it unchanged,
though it may lie in other units then. A real switch would have to keep it in place, or carry its registers over.
Its spill quotas last for the whole period, but count in full against every window's limits, and it draws on none of the switch's pools. Counts have 40 bits if the period is over a minute.
It is partial if the switch was in any window of the period, or got the table late.

## Details as built in 0.8.0

A table for a query with `every` has a **period** of several windows. Its banks swap, and its pins and sample change, only when the period ends. It goes on counting under any new program that has it unchanged.
A real switch would have to keep it in place for that, or carry its registers over. Another switch's place in a filter on `switch` or `site` is no change.

It counts only in the windows in which the switch is a member, and is not drained. The other windows of the period are hashed into its views' ids, so a switch that heard late of a change cannot answer with the wrong packets. Below protocol level 2, switches do not hear of drains. One that is drained at the close is then left out of the whole period, and one that has left is missing.

Its spill quotas must last the whole period, and it cannot use the pool. The planner can resize it only between periods, so more room takes two periods to show. If an older query needs the room that the table was lent, it gets that when the period ends. The plans then list the former tables for as long as `previous` reads them.
