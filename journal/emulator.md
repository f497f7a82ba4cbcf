# Inside the emulator

How a [program](../docs/internals/switch-model.md) is laid out in stages, and how it is run. [switch-resources.md](switch-resources.md) and
[data-plane-speed.md](data-plane-speed.md) have the reasons and the measurements.

## What a table takes

| Step | Takes | Must lie |
|---|---|---|
| field lookup, one for each field that is tested or routed on, shared by all tables | a table; a ternary entry for each prefix and each end of a range | from stage 0 on |
| region lookup | a table; a ternary entry for each rule; an exact entry for each prefix under its routes | after its field lookups |
| skip, zoom and pin lookups | a table each; a ternary entry for each zoom, an exact entry for each skip or pin | not before the region lookup |
| cache | two ways of key, element and one bit; one unit if both fit a cell | not before the lookups; the second way after the first |
| bitmaps | a unit, with a bit for each element of each pin | not before the lookups |
| totals and elector | the counters, 16 bits of fingerprint and 16 to 32 of votes; one unit if they fit a cell | after the cache and the bitmaps, and not before the lookups |
| incumbent | the whole key, in as many units as its width needs | after the elector |
| incumbent's counts | the counters again; in the key's last unit if they fit | after the rest of the key |
| meter, with quota, pool and reserve | a table, or a unit if `meter_takes_unit` | after all of the above |

For example, a count by IPv4 address takes two units, of 72 and 64 bits a cell. By IPv6 address it takes
three. With `cell_has_halves`, a unit holds two fields, each in half its cell, or one wider field. The
elector then has a unit of its own, and those counts take three and four. An array with more bits than a stage holds is split over several units.

Arrays share a unit only if no packet can match both their tables. The checker proves that from the IP
version, the transport protocol, TCP flags, or disjoint ranges of one field. A shared unit is as wide
as its widest array. In a typical program the first stage holds only field lookups and the last only
meters, which leaves 112 of the default 128 units.

## How the emulator runs

Packets go through in batches of 512. One pass tests all tables' matches over the batch's columns, and
one walk of a trie for each address serves all routes. Each table then routes, samples and hashes its
packets in vectors. Every packet makes its own update of a cell. Where the key is one word, a vector of
updates to different cells is done at once, so packets of one batch can reach a cell out of order. The
program picks AVX-512, AVX2, SSE4, SSSE3 or plain code when it starts.

### Several threads

A switch's `threads` take batches from any of its sources, and share its registers under a lock for each
table. In a table that is busy, each thread also has a copy of the cells, which is merged at the end of
the window. The agent sees one set of registers.

| | With copies |
|---|---|
| totals, and pinned keys' counts | Exactly as with one thread. |
| spills | A reduce table's cells stay shared for as long as their region can spill, so keys collide as they would in one cell. All threads draw on the same quotas. |
| caches of pairs | Never copied. |
| incumbents | Each copy elects its own, and the merge keeps one for each cell. The lower bounds of keys that are not pinned can come out a little tighter than one cell would have made them. |

Which packets spill, and which light key is a cell's incumbent, can differ from run to run. One thread is the
exact model.
