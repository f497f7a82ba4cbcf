# What a program takes of a switch

The Kestrel workload has about 42 tables and was estimated at 80 to 120 of the 128 units, so the way
of counting decides whether it fits. These choices were made on paper, and then checked by placing the
real plan: 70 units on the default switch and 63 on `tofino2`, with no query refused. On `tofino1` it
took 44 units and 11 of 500 queries were refused.

**Lookups.** A match, a region lookup, a pin lookup and a meter for each table, and a table for each
unit, come to about 280 of the 256 tables that 16 stages hold. Matching all of a rule's fields in one
ternary table would also multiply their entries. So each field is looked up once for all tables, and
a table's rules and regions are one lookup on those results.

**Sharing units.** Without it, the IPv6 forms alone need about 107 units. The checker proves that two
tables exclude each other, and a shared unit is as wide as its widest array. Sharing thus wastes bits
to save units. Which is scarcer depends on the program, so the placer tries six policies in turn.

**The cache's extra bit.** Two IPv6 addresses are exactly two cells wide, and a bit for "in use" makes
that three units a way. Treating a piece of all zeros as empty would save a unit, but a later pair could
then overwrite one piece of an earlier one, and the mixture would drop a new pair as a repeat. The bit stays.

**Knowing that a cell lost a spill.** A bit in the cell would be simplest, but the meter decides after
the registers, and a packet cannot go back. The agent instead checks the packets that its spills stand
for against the cell's count. That is exact, and costs the packet path nothing.

**Pins and spills were first kept apart by region.** Both became pools for the table once real plans
existed: one query can span a hundred regions, and it cannot tell in advance which will need them.

**Two rules of the Tofino chips were missing.** A unit there has two halves, where ours updated a count,
a fingerprint and votes at once, and a meter takes a unit. The meter became one more array, after all of
its table's others, so the placer and the checker needed no new case. `planner_bench` on `kestrel-storm`:

| profile | rules | whole | coarse | refused | units |
|---|---|---|---|---|---|
| `tofino2` | without | 500 | 0 | 0 | 68 of 80 |
| `tofino2` | with | 500 | 0 | 0 | 75 of 80 |
| `tofino1` | without | 480 | 2 | 18 | 43 of 48 |
| `tofino1` | with | 381 | 36 | 83 | 44 of 48 |

The solver's first estimate of units leaves meters out; the layouts that it then tries count them.
