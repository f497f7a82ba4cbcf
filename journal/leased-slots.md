# Leased slots

## Problem

A new victim is not pinned in its first window. Victims that shared a cell spilled every packet, which drained the meter in 18 ms and left whole regions inexact.
A study of 0.6.0 ran `tuples_bench` at full size with no limit on tuples. In the first window of `kestrel-hostile` (seed 601), 114 results with rows were degraded, and 72 of them were
customers' counts and sums. In `kestrel-surge` (seed 603) it was 63 and 41. So the switch had lost the counts, and no budget could help.

An exact value also needs the victim's benign packets, in every table that its query joins. The five tables that a SYN flood reaches hold 156,000 to 188,000 customers' keys at the
busiest switch, against 750,000 spills. Network-wide, SYNs alone have 1.1 million, so those counts cannot be exact in a first window.

## The design

The study proposed four ways of {key, count, lease} in place of the elector, with 20 ms added to a lease for each hit. A review found three faults. A key can hold several slots, and so hide
under a cutoff. An attacker can hold a slot with 50 packets a second. And an IPv6 key does not fit a cell beside its lease, nor does any key on Tofino. We changed three things.

| change | why |
|---|---|
| Slots come behind the cells, and take what those would spill. | The cover never depends on them, the elector still names a cell's heaviest key, and the protocol and the ledger stay as they were. A table can go without. |
| Leases hold fingerprints, and pick a slot in one array of whole keys. | One form serves IPv4, IPv6 and Tofino. It takes about 95 bits for an IPv4 count, against 76. |
| A lease runs down by the packets that it turns away, not by the clock. | It works at any rate and through a burst's gaps, and threads that read at their own pace do not upset it. A squatter needs a quarter of its victim's rate. |

We recorded what the customers' cells of the busiest switch would spill in a calm window of `kestrel-hostile` (seed 601), and replayed that through each policy, with a quarter as many slots as keys.
The flood adds 8,000 victims to the SYNs, at rates spread over a factor of 30.

| spills, in thousands | bytes | SYNs | data segments | SYNs in the flood |
|---|---|---|---|---|
| no slots | 1,740 | 102 | 516 | 27,300 |
| first come, first served | 877 | 58 | 296 | 27,000 |
| one way, always replaced | 124 | 63 | 18 | 4,350 |
| leases of 20 ms, ways of 8:4:2:2 | 104 | 73 | 30 | 83 |
| four ways leased by misses | 241 | 63 | 80 | 121 |
| three such ways, and a last one that is always replaced | 126 | 63 | 22 | 117 |
| the same with a small last way, 4 for a hit and a cap of 127 | 144 | 62 | 28 | 74 |

Flows that have ended keep their leases, so the last way must take any key. Clocks do about as well as misses, and were dropped only for the reasons above.

## Ranking the claims on spills

These floors have since been replaced by [ranks that each switch measures](spill-ranks.md).

Training overestimates a hot table's keys ten to sixty times. Our estimate of its spills with slots was about right at full size, and twenty times too low at a twentieth of the rate.
So no fixed division works. Each region now has a floor in the switch's pool, which is what better claims are expected to take. Floors fall as the window passes.

| tried, in `kestrel-hostile` at a twentieth of the rate, seed 601 | customers' counts and sums that were inexact in the first window |
|---|---|
| before | 49 |
| slots, with a pool of their own, first come first served | 42 |
| floors that fall to nothing | 53: the worst claims emptied the pool in the last step |
| floors that end at a sixteenth | 22 |
| a refused count stops for the window; distinct tables keep their own pools; hot network-wide counts claim nothing | 0 |

At full size the busiest switch really is short. Slots spill little while they fill, and hopeless claims took that slack, so only 141,000 of the pool's 318,000 went to regions that stayed whole.
Floors now fall slowly at first, and claims beyond 1.25 times the pool get nothing. Floors depend on the order of packets, so an unpaced switch now reads its lanes in turns, as a paced one does.

## Results

`tuples_bench` at the full rate, where each run may take 15 to 20% of a window's budget. It does not check answers or replan. The figures from before are the study's.

| a surge's first window | inexact with rows | of those, customers' counts and sums |
|---|---|---|
| `kestrel-surge`, seed 603: before; after | 63; 30 | 41; 8 |
| `kestrel-hostile`, seed 601: before; an early version | 114; 67 | 72; 24 |
| `kestrel-hostile`, seed 711, before counts of hosts were ranked | 55 of 172 | 20, of which 13 are `carpet_bombing` |
| `kestrel-hostile`, seed 712, after that, from a cold start | 51 of 179 | 16, of which 8 are `carpet_bombing` |

The rest are distinct counts, here without the pool of samples, and network-wide queries. The customers that are left lose spills at the busiest switches. In `kestrel-surge`, the network-wide SYN counts named 15,991 rows of about 16,000, against 14,211.

On the rig, with virtual time, live plans, all 20 windows counted and all answers checked, on seed 711. Only the `slots` lever differs, and these scenarios are mostly short of tuples.

| without; with | exact, % | attack rows named, % | tuples a second |
|---|---|---|---|
| `small-storm` | 99.8; 99.8 | 100; 100 | 2,882; 3,285 |
| `small-surge` | 93.0; 95.3 | 66.1; 66.8 | 13,341; 13,654 |
| `small-hostile` | 77.9; 79.0 | 43.9; 48.1 | 15,154; 15,411 |
| `small-mixed` | 93.3; 94.5 | 54.8; 63.5 | 13,986; 13,980 |

## Costs

| at full size | before | after |
|---|---|---|
| units | 79 | about 102 |
| registers for slots, of 112 Mbit | | about 14, from one more cut of spare room |
| spills at the busiest switch in calm | 441,000 | 496,000 |
| records in a calm first window, seed 603 | 771,000 | 764,000 |
| million packets a CPU second: calm; a flooded switch | 15.7; 11.5 | 12.5 to 14.0; 8.8 |
| sealing a calm window | 12 to 18 ms | 28 ms |

Speeds are single runs on a busy machine, with one thread. Threads share a slotted region's cells under a lock, and that cost was not measured. Where every table has slots, as with the stock
queries on one live link, a packet takes twice as long. At the busiest switches, unsampled distinct tables now lose up to two fifths of their spills.

With the solver off, both Tofino profiles admit the same numbers of whole and coarse queries as before. `tofino2` then has slots in 6 to 11 tables, and `tofino1` in up to 3. Spare room leaves bits
for slots even where units are too few for them all, which cost `tofino2` two steps of its cut.

## The preview

In the study, the preview missed 2 of 4,000 victims, which degraded every network-wide SYN result in the second window. It could name only incumbents and recent spills, and a victim that
loses its cell at every switch is neither once the meter is drained. It now names the keys in slots too. On the same seed, at full size, all four results are now exact in the second window, which has 5 inexact results with rows in place of 8.
A network-wide result still needs every victim pinned, as its cells are never whole. Seed 601 then showed one victim of 4,000 that was exact in the SYN table and unpinned in its followers.
The preview took a key with a new pin for one that it had found already, which we believe was the cause. It now reports such keys too, where the view's packets have leapt.

## What failed, and wrong guesses

- **A region's own way came last** at first. Squatters then ousted its keys from the shared ways on every packet, and each ousting was a spill. It now comes first.
- **Placing large arrays first** gained nothing. The stages were already full.
- **Sixteen times the lease for regions that can be whole** saved 5% of the SYNs' spills, and made no more of them whole.
- **Slots for `kestrel-mixed`.** A table behind a narrow filter has about 1,600, which 13,000 victims overrun. At a twentieth of the rate its first window gained nothing,
  and its second named 13,063 rows against 2,147. Enough slots would take 2 to 3 Mbit in each of six tables. One array for tables that no packet both matches might afford that.
  [Shared blocks for flooded nets](refining-by-prefix.md) have since taken that job.

## Ablations

In `kestrel-hostile` at a twentieth of the rate, seed 601.

| removed | outcome |
|---|---|
| Quotas of their own for counts with rows or measured claims, and booking pools twice or thrice | Deleted: ranks replace them. |
| The rule that a table leaves half of the switch's pool | A flood then left a quiet distinct table none of its 700 spills. Put back for distinct tables, after the figures above were taken. |
| The preview's search among recent spills | No count or sum changed. Kept, as tables without slots have nothing else, and the network-wide `many_source_ddos` named none of its 18 rows. |
| That, and three of the five cells for each victim in the SYN table | A tenth fewer network-wide rows named, and all four of those results inexact in the second window. Kept. |
| The elector, pins, bitmaps and skips | Not tried. Network-wide counts and switches that are short of units depend on them. |

## Details as built in c54366f8

### Slots

A region can have **slots**, each of which holds one whole key. In a reduce table, what a cell would spill goes to a slot and is added up there. Only what
it ousts from that slot goes on to the meter, under the ousted key's own cell and region. So victims that share a cell are all counted by name from their first packet.

A key tries four ways in turn: its region's own slots, and then three ways that the table's regions share. The first three have **leases**, which see only 16-bit fingerprints:

| The slot's lease | Then |
|---|---|
| has the key's fingerprint | The key takes the slot, and the lease grows by 4, up to 127. |
| has run out | The key takes the slot, with a lease of 1. |
| is another's | The lease falls by 1, and the key tries the next way. |

The last way takes any key. So a key keeps its slot while it has over a fifth of the packets that come to it, whatever its rate and its gaps. Keys that fill the
shared ways cannot take another region's own slots, its incumbents or its pins.

A cell's totals include all that its keys have in slots. The agent adds up a key's slots, and compares their sum plus the rest of the cell with a cutoff.
A key with under about a quarter of that rest stays a part of it, and is read as a spill that passed no meter.

In a distinct table, slots hold pairs and come before the cells. They drop the repeats that a flood would push through the cache, so such a region is not thinned.

### What a table takes

A count by IPv4 address takes two units, and by IPv6 address three. On the Tofino profiles they take three and four. Slots take four more for IPv4 and five for IPv6, each in a stage of its own, and one more
where a key and its counts do not fit a cell. A leased slot of an IPv4 count has about 95 bits. Two tables share a unit
only if no packet can match both. In a typical program the first stage holds only lookups and the last only meters, which leaves 112 of the default 128 units.
[Inside the emulator](emulator.md) lists every step.

## Details as built in 0.8.0

A key tries four slots in turn. The first three are held by **leases**: each packet of the holder lengthens the lease, and each packet of another key shortens it. A key therefore keeps its slot while it has over a fifth of the packets that come to it.
The fourth slot takes any key, and spills the one that it replaces. The first belongs to the key's own region, so a flood elsewhere cannot take it.
