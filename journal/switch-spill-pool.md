# One pool of spills for the whole switch

The rule for drawing on this pool has since been replaced by [ranks](spill-ranks.md).

## Problem

A key that is not pinned is exact only if its cell lost no spill. In `kestrel-storm` at the full rate (seed 502), whole tables had no room for
spills, while the mean switch used 120,000 of its 750,000 mirrors. Each table's pool was sized for attacks and for home switches, which seldom meet.

## Options

We ran the first window at 30 of the 200 switches, and counted the leading counts and sums that lost no spill at any.

| pools | a region's worth | of 212 without rows | of 91 with rows |
|---|---|---|---|
| by table | its best reader's | 139 | 77 |
| by table | the sum over its readers, by their shares | 153 | 83 |
| two thirds in the switch's pool | its best reader's | 125 | 71 |
| two thirds in the switch's pool | the sum, by shares | 180 | 87 |
| the same | the sum, by the roots of the shares | 177 | 88 |

The last was chosen, as it keeps network-wide reports whole. A limit on each table's draw was added afterwards, so that a table which can never be
whole does not take the most that it can. The table was not measured again.

We guessed that the pool alone would help, and it made things worse. One network-wide report gave top worth to every region of the busiest table, which then drained the pool.

A table draws only while it has had fewer than are left, as ports do from a shared packet buffer. So a surge's tables cannot take it all.

## What it costs

Switches hold about half as many spills again. On the `scrubbing` workload, seed 7301, the exact share was 83.2% without both changes and 83.5% with them,
which is within the noise. The gain in exact results on Kestrel was not measured by itself.
