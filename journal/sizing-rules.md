# How the planner sizes tables

The rules behind the manual's [summary](../docs/internals/planner.md#room). [planner.md](planner.md) has the reasons for the design.

## Room

Each leaf has a *need*, which is reserved, and a *want*, which it gets as far as registers are spare.
When they are short, the largest wants are cut first. Once a query runs, it keeps most of the spare room
that it has: see [admission](../docs/internals/planner.md#admission).

| Room | Grows with |
|---|---|
| cells | the leaf's volume divided by its threshold; without a threshold, its keys |
| pins | the keys within a factor of 8 of the threshold, or with some chance of passing it; without a threshold, the busiest |
| cache | the pairs at the busiest switch. Near its threshold, a leaf that counts most packets goes first. |
| spills | those pairs, or the keys at that switch, plus an attack's |

A table keyed by destination also has room for a surge, spread by live networks and not by traffic: a
[pool of pins](cells-with-incumbents.md#details-as-built-in-080), and cells if a query reads all of it. Default switches plan for about 4,000
victims, and others in proportion to their registers. A table behind a narrow filter starts with a fifth of the pins.

A leading distinct count that is only compared with a threshold is made cheaper in up to three ways.

| Way | When |
|---|---|
| Its pairs are [sampled](../docs/internals/architecture.md#distinct-counts), so that 2,048 to 4,096 stand for the threshold; as few as 256 if a node's budget is small. | The threshold is at least twice that many. |
| Up to 32 values of its element are skipped, and added to every upper bound. | A few values carry most packets, such as the usual ports in `port_scan`, and the threshold is 96 or more. |
| Its cells are [anonymous](../docs/internals/switch-model.md#tables) 16-bit counters, many more of them, behind a small cache. A cell in doubt is settled by fetching its spills, which name its keys. | The threshold is under 4,096 and under 20 a switch, no value is skipped, and the filter passes neither ACKs nor UDP, as in a customer's `superspreader`. |

If it counts destinations by something else, its table also gets [skip entries](../docs/internals/switch-model.md#skips) for a flood's victims.

A host is *close* if it shows 0.35 to 1.25 times a sampled threshold, two windows running. The next plan samples up to four
such hosts of a leaf more densely, as far as 60% of a node's capacity allows and unless registers are very short. At the default budget
on 64 nodes, 19,000 to 37,000 samples then stand for the threshold.

On a small network, or without training, every leaf gets a fair share of registers and spills, and
none of the three applies. A network is small if its busiest switch's packets would take at most an
eighth of the mirror rate. That makes small captures exact from the first window.

## Spills

Every switch runs the same program, but sees much traffic for only a few regions, so large quotas would mostly lie idle. A region's
quota is therefore only its need, and it draws the rest from its table's pool.

- A pool holds its regions' usual spills at a busy switch, plus twice the largest peak.
- One region may draw twice its own peak or a third of the pool, whichever is more.
- Both grow up to threefold for a distinct count whose cache was cut.

The pools divide what `mirrors_per_second` and the agent's memory leave after the quotas:

| Claim | Gets |
|---|---|
| distinct counts, mirrors and leaves without a threshold, which can use any amount | equal shares by table, up to what each wants |
| other `reduce` leaves, whose spills help only if none is dropped | a [rank](leased-slots.md#ranking-the-claims-on-spills) in the switch's pool, cheapest for their worth first; up to 65% is kept for them |

What no claim takes enlarges the pools, up to sixteenfold. Tables seldom peak together, so each keeps what it usually takes, and puts two thirds of the rest into the switch's pool.

## Replanning

Stream nodes report each leaf's volume, spills and doubts. A new plan changes only layout, never a
query's steps or version.

| Seen | Done |
|---|---|
| a new query's traffic differs much from training, or there was none | it is sized again at once |
| two windows crowded or throttled, or three inexact | more cells for the crowded prefixes, more pins and spills |
| still inexact, with keys that change every window | several cells for each key, if that is affordable |
| a host is close to a sampled threshold | it gets a denser sample |
| a want has doubled or fallen to a quarter | it is sized again, at most every 10 windows |
| its tuples differ from its reservation by a fifth | the reservation follows, as far as the budget is free |
| room was freed | coarse queries become finer, and wants are met further |
| a stream node has far more than its share | queries move |

A plan takes effect about four windows after the usage that it rests on, so exactness returns within ten
windows of a lasting change in traffic, if the switches and the budget have room for it.

Needs grow only up to 65% of the registers, so that a surge does not shut out new queries. Where growth would take spare room from other queries, a
query's cells, cache and spills at most double in one plan.

When the traffic of eight or more queries grows fourfold at once, and that of most does not, the planner
takes it for a surge. For 16 windows, queries then grow only into free room.

## Details as built in c54366f8

### Room

- **A low threshold is dear.** Cells grow with the traffic divided by the threshold. Without a threshold, they grow with the keys.
- **There is room for a surge** in tables that are keyed by destination. Default switches plan for about 4,000 victims.
- **A large distinct count is sampled** if it is only compared with a threshold. A host that stays close to
  the threshold gets a denser sample.
- **Spills are pooled.** Each switch sees much traffic for only a few regions, so large fixed quotas would mostly lie idle. The plan says only
  what each region's spills are worth, and each switch ranks the regions by what they are taking there. A count with rows is worth most, and a distinct count that is only compared least.
- **Rows for zooming** take what an admitted program leaves free, before slots do. Leading counts behind a filter get prefix rows, and all counts by destination share the host rows.
  A net that was flooded in training does not size a network-wide table's cells.
- **Slots are lent last,** to the counts whose spills a switch could hold and to the leaders behind a filter. Spare room leaves them up to 30% of the registers.
  If units are short, the tables with the most readers get them. They never cost a query its admission.
- **Mirrors leave counts their spills.** A mirrored packet takes far more of the agent's memory, above all with its payload. So mirrors' needs take at most half of that,
  and their pools only what leaves the counts four times their claims, or the other half. Mirrors that ran before an upgrade from 0.5.0 keep the needs that they had.
- **Small captures are exact from the first window.** On a small network, or without training, every leaf simply gets a fair share.

## Details as built in 0.8.0

### Room

These rules decide how much room a leaf gets. [Sizing rules](sizing-rules.md) has the figures.

- **A low threshold is expensive.** The number of cells grows with the traffic divided by the threshold. Without a threshold, it grows with the number of keys.
- **A table of a few busy keys has a pin for each,** if it is read whole.
- **Tables that are keyed by destination have room for a surge.** Default switches plan for about 4,000 victims.
- **Spills are pooled,** because each switch sees much traffic for only a few regions, and large fixed quotas would mostly lie idle.
- **Counters for zooming and slots take what is left,** the oldest queries' first. On a large network, the first eight tables that usually have rows or count much of the traffic keep half the slots that they want, and the shared counters for hosts stay. Only the oldest request's queries may grow into those slots, down to a fifth. A late query leaves that half to every table.
- **Mirrors are guaranteed at most half of the memory for spills,** because a mirrored packet is far larger than a count's spill.
- **A new or growing mirror leaves the counts four times the spills that they want,** or three quarters of all, so that they can still prove an attack. So does a distinct count without a threshold. A small mirror may still borrow as much as an average table.
- **On a small network, or without training, every leaf gets a fair share,** so small captures are exact from the first window.

### Replanning

Stream nodes report what each leaf uses. The planner then moves cells, pins and spills to the leaves that are crowded or inexact, adjusts
reservations, moves queries off busy nodes, and makes coarse queries finer. A new plan never changes a query's steps or version.

The planner checks each plan as a switch would, and does not publish one that fails. If the `[switch]` limits are lowered so far that the guarantees no longer fit, it plans all queries anew. If they do not fit together, it admits the oldest first and the late ones last.
Those that fit in no form fail, and one that is split differently gets a new version.

### Looking at a plan

```sh
ninja -C build planner_bench admission_bench
build/planner_bench scenarios/kestrel-calm.toml                       # tables, totals and timings
build/admission_bench scenarios/kestrel-calm.toml 7 50 50s refuse     # verdicts in 50 requests, also shuffled; refusals
build/planner_bench scenarios/paper.toml 'strategy = "sonata"' syn_   # and explain matching queries
```
