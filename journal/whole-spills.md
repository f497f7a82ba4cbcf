# Whole spills for reports

## Problem

Calm's worst query at full size was a customer's IPv6 `heavy_hitters_bytes`, exact in 11 windows of 20. Its doubts
were tiny, such as 5,237,087 to 5,245,257 bytes, and always on a key that one large flow had just lifted. Such a key
is not pinned yet. It is exact only if the few packets that came before it won its cell's seat were all spilled.

The plan showed why: both `heavy_hitters_bytes` tables had a spill pool of 0. A count's spills help only if none is
dropped, so the planner gives a claim all or nothing, and it had priced these far too high.

| at the busiest switch, seed 201 | packets | keys | spills estimated | spills measured |
|---|---|---|---|---|
| that query | 187,000 | 1,289 | 280,000 | 514 to 1,039 |
| an IPv4 `heavy_hitters_bytes` | 553,000 | 19,916 | 830,000 | 11,650 |
| a `new_tcp_connections` | 20,556 | 5,207 | 30,834 | 1,876 to 1,953 |
| the network-wide one | 1,699,000 | 1,095,000 | 2,549,000 | 916,000 |

Pins and seats take the heavy keys, which carry most packets. What spills is the tail, at about one packet a key.

## Options

| option | outcome |
|---|---|
| Wait for replanning, which measures spills | That was the old design. It needs three inexact windows running, and this query's came apart. |
| Subtract the packets of the keys that training says will be pinned | On paper 39,000 for that query, still 40 times too many. Not built. |
| One pool for all tables | A surge in one table would drain the others'. Not built. |
| 1.5 spills for each key | Chosen. |

That alone changed nothing for the query. Its regions are shared with a network-wide leaf, whose even share of 4 million
spills outbid its own estimate. A region now takes the estimate of its narrowest reader. Then 84 of the 87 reports led by a
count or a sum had spills.

The estimate is too low where a few keys have many packets each, so what nobody claims now enlarges pools sixteenfold
instead of fourfold. The distinct tables paid: their pools fell from 25,400 to 21,200.

## A cache for the counts that see every packet

On 20 switches the worst query was a network-wide `many_source_ddos`, throttled until the first new plan. Its cache had
been cut to 3,870 pairs, so the busiest switch counted 75,000 where there were 42,000. Giving every distinct count near its
threshold eight times the spare room cured that, but raised the thrift at full size from 8 to 10: `slow_connections` took a
quarter of the registers. Only tables that count a large share of all packets now get it.

| degraded results, seed 203, on 20 switches | before both changes | after |
|---|---|---|
| calm | 4 | 0 |
| storm | 5 | 0 |
| storm with flat traffic | 43 | 14 |
| storm with thresholds × 0.1 | 124 | 91 |
| storm with no training | 49 | 45 |

We tuned on that seed.
