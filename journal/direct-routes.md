# Routes and runs for 10,000 customers

**Problem.** At full size, `kestrel-customers` had 3 exact results of 15, and its sum by customer was coarse. On one idle switch, the manual's `usage` query was degraded for 10,000 customers.
Routes took three stages of ternary entries before any table could count. Each route also took an entry in every network-wide table, so the 40,000 prefixes were merged into 35,000, and the sum got none.
Without training, a sum by customer got routes only up to 4,096 prefixes, because it did not seem dear.

Runs are on the rig, in virtual time with live plans, with all windows counted and all answers checked. Each is one run. **Nothing was run with packets at full size.**

## Direct routes

[The switch model](../docs/internals/switch-model.md#routes) has the rule. A prototype differed in three ways.

| question | the prototype | now | why |
|---|---|---|---|
| Who decides? | The check, from the number of routes. | The planner marks each table. | A switch must still accept what 0.7.0 placed, and a running long table must stay the same. A mark can also wait for protocol level 3. |
| Do short lists share the lookup? | Yes. | No. | Every other network-wide table would get an entry for each of the 40,000 classes. |
| A rare, long prefix inside a common one | Not considered. | The common one becomes ternary too. | The exact tables come first, so it would have won against the longer prefix. |

The prototype also reserved a twentieth of the sum's tuples, as it is read once in 20 windows. That would be no guarantee until a long result can spread its reading, so it was left out.

The emulator already looked each address up once, so the switch's work for a packet is the same.

| `planner_bench scenarios/kestrel-customers.toml` | before | after |
|---|---|---|
| stages before the first counter | 3 | 1 |
| `syn`; `amplification`: million tuples reserved | 2.07; 0.52 | 1.01; 0.22 |
| their cells | 54,109; 34,236 | 78,471; 48,490 |
| `usage` | coarse | whole, for 2 million |
| `sources` | coarse, as it needs 5.5 million | coarse, as it needs 4.4 million |
| the compressed plan | 1.2 MB | 2.1 MB |

`small-customers`, seed 1201, 12 windows, stayed all exact. With the two changes below, it went from 4,039 tuples a second to 1,232. The switches' CPU a window went from 0.23 s to 0.18 s, on a busy machine and with a faster kernel.
On the idle switch, `usage` is exact for 10,000 customers.

## Runs with bands

The flood is `small-customers` with a budget of 24,000, and SYNs that rise 50 times from window 4 to 9, at 8 hosts in each of 400 nets. These are the attack rows of `syn` that were named, in percent. Each line adds to the one above.

| | seed 1201 | 1202 | 1203 | 1204 | mean | tuples a second |
|---|---|---|---|---|---|---|
| direct routes alone | 62 | 90 | 79 | 92 | 81 | 11,200 |
| **A run says that it is blind while a band is** | 100 | 94 | 96 | 94 | 96 | 10,900 |
| **A count's long list is no flood** | 94 | 90 | 92 | 96 | 93 | 10,900 |
| Only keys with rows are watched | 82 | 90 | 93 | 94 | 90 | 11,000 |
| Sparse counts get fewer cells | 93 | 90 | 81 | 91 | 89 | 11,000 |

The first two changes were kept. Neither changes what a switch counts.

- `BandRun` dropped `Demand::blind`, so the scheduler took a run that had seen nothing for one that had turned cheap. It drops `follows` and `named` too, but a band has no followers, and nothing reads `named`. In seed 1204 the change cost one exact result of 30.
- **The gain of the second was not measured again.** The prototype's throttled parts fell from 26 and 15 of 64 to 5 and 3 at full size, and no smaller scenario throttles those counts. It costs three points here, which is within the spread.
  Applied to distinct counts too, it named 81% of the rows of `sources` in a lighter flood, against 89%, so those keep the old rule.

## Left out

All of these but the prototype's hashes [were built later](customers-at-full-size.md), in other forms.
"A tenth" is 1,000 customers on 200 switches, with a tenth of the traffic, registers and budget, for five windows of seed 1201. There `syn` and `amplification` were exact in every run, and `sources` in none.

| change | gain | why it is out |
|---|---|---|
| Watching only keys with rows | 4% fewer tuples at a tenth. | It may cost names in a flood, and made no result exact. |
| Sizing sparse counts by the keys at a switch | At full size `amplification` takes 21 million bits in place of 38, and `syn` gets 62% more cells. | `small-mixed` fell from 95.8 to 94.8% of the results with rows. |
| A cache that keeps the latest two pairs | None at a tenth, where `sources` stays coarse. | Handing a wide pair from one way to the next takes metadata that the model does not charge. |
| Hashed pairs in the cache | Not tried. | The emulator holds whole pairs, and the sampling bound does not cover collisions. |
| 25 packets in a flow, in place of 12 | None: without hashed pairs, `sources` stays coarse at both sizes. | It is this generator's figure. A thin sample cannot measure it. |

So `sources` needs the three changes to the cache together. The prototype suggests that it would then take tuples that keep the two counts exact.

One run with a cutoff for each region was not built. Plans that 0.7.0 stored have a leaf for each band, so `BandRun` can go only once those are migrated.

## Details as built in 0.8.0

### Bands

If a query looks up each customer's threshold in a table, the lowest threshold would set the cost for all of them. So the planner groups the table's prefixes into up to 16 **bands** of similar thresholds for each IP version,
and gives each band its own leaf and quiet bound. An edit of one row leaves most bands their pins. Each part of a run reads a mix of bands, so that parts cost alike.

Prefixes take entries in the switches, so a query gets 256 of them, or up to 65,536 if it would otherwise take over a 256th of the cluster and they save a third of that. If its table has more, similar neighbours are merged.
A query that only groups by what it looks up, such as bytes by customer, gets a counter for each group, for up to 65,536 prefixes.
Queries with the same prefixes share their entries. A query whose prefixes do not fit runs without them.

### Routes

Tables with few routes share one ternary lookup for each field, which gives an address a class. Each of those tables then has an entry for each class.

A table whose routes would take over a sixth of a stage's ternary entries has **direct routes** instead. All such tables share one lookup for the source address and one for the destination, in which a prefix takes one entry however many tables route it.
The commonest lengths of prefix each get an exact table, and the other prefixes are ternary. The entry's action data names the region in each of the tables, and holds 64 bits. A table of 500 regions takes 9 of them, in the entries of its own IP version.
A switch refuses a program that needs more, so the planner routes any further table by class. Below protocol level 3, all tables route by class.
