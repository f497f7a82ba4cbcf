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

## Details as built in c54366f8

### Tables

- **Sample.** Only pairs whose secret hash falls in a share of 2^-n go on. The hash is the same on
  every switch and new in every window.
- **Drop repeats.** A cache of whole pairs has two ways. The first keeps the first pair that it gets,
  and the second the latest other one. The cache can forget a pair, which then counts again. It never
  drops a new one.

A reduce table can **count by route**: each region is one bare counter, such as a customer's, which is read under an address of that region.

A baseline's table can have **zoom levels** in place of hashing. Its cells are then prefixes, and a prefix that is
zoomed into gets a block of finer cells.

### Skips

A distinct table can have **skip entries**. A sampled pair whose element is listed there goes no further, and adds one to the entry's
hit counter. Each query has a list, and a region follows the lists of the narrowest queries that read it. A list changes at a window
boundary, and only if all of it can be written.

A switch with a list says in a header how long it is, with a hash of it, unless the question names that list. So switches may
have different lists: a reader adds the length of each different one to its upper bounds.

### Windows

At 70% of a window the agent reads the open bank for a preview, if `register_read_bytes_per_second` allows two
readings a window. A preview gives only names of keys.

The program, the pins and the register bank are fixed when a window begins. At its end the bank and the
spills become a **snapshot**. The agent keeps a snapshot until the stream nodes release it. When memory is full it drops the oldest,
but the twelve that `previous` can need lose only their largest tables, and the newest four nothing.
A question that comes early waits for the window's close, and none is
answered after it expires. A switch that gets no plans goes on counting under its last program.

| The switch | Answers |
|---|---|
| saw the whole window | complete |
| started in mid-window | partial; it does not read earlier packets |
| lost packets in its interface, had no link, or could not read | partial, up to the window in which it noticed; with their number, if they were dropped for lack of room |
| replays a capture that lacks packets | partial, for the windows and tables concerned |
| fell more than a window behind, or its clock stepped that far ahead | partial for the window that it left and the one that it skipped to, unknown between them |
| fell less far behind | complete, once it has caught up |
| saw its clock step back | partial for every window that the step passed over |
| reads interfaces, and saw its clock set by over 0.1 s, in a step or a fast slew | unknown for every window until then |
| had no plan yet, or runs a program without what was asked for | unknown |

Partial readings are read like any others, but are only lower bounds. A switch never counts a window again once a stream node has read
it, unless an operator sets the time back. After a clock that was over a window ahead is put right, the switch forgets the future windows that nobody
read, and is complete again from the next boundary.

## Details as built in 0.8.0

### What a table takes

A count by IPv4 address takes two units, and one by IPv6 address three. On the Tofino profiles each takes one more. Slots take another four or five.
Two tables share a unit only if no packet can match both. A typical program can use 112 of the default 128 units. [Inside the emulator](emulator.md) lists every step.

### Threads

One thread is the exact model. With several `threads`, totals and pinned keys' counts are the same, but which packets spill and which light key
is a cell's incumbent can vary. None depends on the CPU's instruction set.

A switch wakes only as many threads as its waiting packets need, so spare ones cost little, and help it to catch up and to seal. Live interfaces wake them all.
No thread waits for another. Each busy table has an owner, for which the others queue the updates that may spill. They count the rest in copies of its registers, which are merged before a read. A cell still ends with one incumbent.
A thread whose updates pile up takes the table over. If the owner loses its core while it counts, each other thread queues up to two million updates, in about 40 MB, before it waits.

To time one switch under a scenario's whole plan:

```sh
ninja -C build switch_bench
build/switch_bench scenarios/kestrel-calm.toml 1 3         # threads, windows
build/switch_bench scenarios/kestrel-surge.toml 8 1 96 6   # the same, a switch, its first window
```

`bench/one_switch.py` times the whole process.
