# Refining by prefix

## Problem

Only the baselines zoomed. In `kestrel-mixed`, 16,384 victims fill whole nets, and a table behind a narrow filter has a few thousand slots and pins.
At a fortieth of the rate (200 switches, seed 601, six windows, the surge from the second), 21.8% of the attack rows were named, and 5.2% in the first window.
Of those rows, 95% were `udp_amplification`'s, nearly all of one network-wide query. Another 4% were customers' counts of distinct sources.

A review of the design had found that a zoomed /24 beats slots from about 108 hosts, that zooming narrows `affected` entries, and that it cannot help with evenly spoofed sources.

## The design

The plan was one row for each table, which held all levels down to hosts. We changed it in four ways.

| change | why |
|---|---|
| All tables share the blocks for hosts. | 64 blocks for each IPv4 table would take about 21 Mbit. A flood reaches few tables, and four shared rows take 5.2. |
| The rows lie in the last stage. | It held only meters, so its 8 units and 8 Mbit were idle. Distinct tables therefore get none: their meters read their counts. |
| A net claims a block in the pipeline. | A zoom comes a window late, and the first window has about a tenth of the scenario's rows. |
| An IPv6 host takes one counter and an entry. | Its hosts are too sparse to index. So IPv6 has no claims, and its first window is as before. |

A lent counter is read as a pin, and a claim as an entry of its cell, so the ledger did not change. The agent finds flooded nets among the pins that it is asked for.
The prefix row counts every packet, pinned or not, so its bounds rest on no other state. A claim replaces a key's entry and spills, and is never added to them.

## Results

All are from the rig, on virtual time with live plans and every window counted. Answers were checked, and none was wrong. Nothing was tuned on seeds 712 to 714, but for the rule on triage below.
Runs marked * were made before that rule.

| `kestrel-mixed` at a fortieth of the rate | exact, % | rows named, % | in the first window | tuples a second |
|---|---|---|---|---|
| seed 601, before | 91.3 | 21.8 | 5.2 | 260,000 |
| seed 601, after * | 92.2 | 95.8 | 95.6 | 292,000 |
| seed 712, after | 96.0 | 97.8 | 95.7 | 364,000 |

The network-wide query named all 13,056 victims at once, and every count and sum was exact from the second window. What is left is distinct counts.

| `small-mixed`, seed 712, 20 windows | exact, % | rows named, % | in the first window | tuples a second | spills fetched a window |
|---|---|---|---|---|---|
| pins alone | 91.7 | 62.6 | 52.9 | 14,695 | 20,782 |
| slots alone | 92.0 | 46.8 | 43.4 | 16,534 | 27,973 |
| both | 93.0 | 56.0 | 41.3 | 14,532 | 20,739 |
| both, and prefix rows | 92.5 | 67.4 | 58.0 | 14,812 | 19,194 |
| both, and host rows | 96.1 | 88.3 | 71.0 | 12,670 | 14,327 |
| all but slots | 96.1 | 87.3 | 63.6 | 13,146 | 15,629 |
| all | 96.1 | 96.8 | 90.2 | 12,853 | 14,549 |

| without; with | exact, % | rows named, % | in the first window |
|---|---|---|---|
| `small-calm` and `small-storm`, seed 712 * | 100; 100 | 100; 100 | |
| `small-surge`, 712 | 94.1; 93.9 | 74.0; 72.7 | 55.5; 54.0 |
| `small-hostile`, 712 | 85.2; 84.9 | 52.4; 48.3 | 46.6; 37.5 |
| 713 | 92.2; 92.4 | 52.9; 51.8 | 48.9; 37.6 |
| 714 | 87.8; 87.4 | 45.5; 47.5 | 36.5; 35.3 |

`small-hostile` is short of tuples, and small changes move its rows named by several points either way. But its first windows fell on all three seeds, and we have not found why.

One run at the full rate (seed 711, four windows, answers not checked) came before the last fix under "Training". Customers' IPv4 counts were exact from the surge's second window.
The network-wide query named 11,132 rows in the first, and was throttled in every window, the calm one too. With the fix the calm window is exact. The surge has not been run again at that rate.

## Costs

| at full size | |
|---|---|
| registers | About 7.7 Mbit, in the last stage. Tables keep their cells. |
| units | 8 there, and 4 for leases, which slots could have had. |
| million packets a CPU second, one thread, busy machine | In calm, 13.8 to 16.5 before and 13.3 to 14.5 after. In a UDP flood with no pins, 5.5 to 6.3 and 4.6 to 5.1. |
| Tofino profiles, seed 601, no solver | The same verdicts. Under 500 queries neither has a unit left, so they get no rows. |

The rows read a table's packets a second time. Sharing that with the table's kernel should win back some speed.

## Training

The scenario's small attack in training was 98% of one filter's bytes. The table then took 23 to 51 of the 112 Mbit, the network-wide query was admitted coarse, and all spare room was gone.
Now a net that has a sixteenth of a network-wide count, over 32 hosts, is left out of what training says about other keys, scopes and regions. The table takes 3.8 Mbit on seed 601, against 3.6 without the attack.

## What failed, and wrong guesses

- **Subtracting the victims key by key.** The sample has about ten packets of each, and estimates from so few are halved.
- **Dropping nets that leap between training windows.** At full size the sample is of one window.
- **Mending only the network-wide query.** Customers' estimates lean on the network's rate and mean size, and regions' shares on its packets. Each kept the fault alive.
- **Seating the rows in what was left.** The first stages had no lookups free and the later ones no bits, so most tables got no blocks, and only 43% of the rows were named. Tables are now seated around the lookups and leases.
- **Doing that on `tofino2`.** Slots lost room and the rows still did not fit.
- **Asking by prefix in triage,** for an eighth of the budget. `small-hostile` named 46.1, 46.5 and 35.8%, and no fewer of its entries covered all keys.

## Not done

- Entries that cover all keys remain: 13 after the first window of `small-surge`, against 15. They are of counts keyed by spoofed sources, which fill every prefix, and of throttled runs.
- `carpet_bombing` already counts by /24, and a pinned /24 has a bitmap. Its count of hosts is a distinct table, and gained nothing.
- A coarse query's table gets the same rows as any other, but admission does not count on them. The one query that stayed coarse in our runs was a distinct count.
- Hot tables have no prefix row and do not claim. That is a judgement, not a measurement.

## Details as built in c54366f8

### A surge

Where unnamed keys stay in doubt, a run with tuples to spare asks the switches for their counts by prefix. It clears each prefix whose sum is within the quiet bound, so `affected` names only the others,
and the switches zoom into those. They also zoom into the /24s of heavy keys in doubt, if a result is degraded twice running. A flood that moves inside a /24 is exact from then on.

### Zooming

A count by address is also refined by prefix. Its rows lie mostly in the last stage, which other arrays cannot use, as their meters must follow them.
On the Tofino profiles they get only the units that are left, and a full program leaves none.

| Level | Counted in | Gives |
|---|---|---|
| /8, /16 and /24, and for IPv6 on to /64 | the table's **prefix row**, beside its cells | An upper bound on every key in the prefix. |
| Every host of an IPv4 /24 | a **block** of 256 plain counters, in one of the switch's **host rows** | Exact counts, with one table entry and no spills. |
| One host of either version | one counter of a host row | The same, with an entry for each host. |

A prefix row starts with the /8s, and with as many of its customers' prefixes as it has room for. A prefix that is *zoomed into* gets counters of the next level, and a packet
counts under the longest zoom that holds it. An answer names its prefixes, so switches need not have the same zooms. A zoom ends 16 to 32 windows after it, or a pin in it, was last asked for.

The agent lends the host rows to the tables that count by destination, and reads a lent counter as a pin. A /24 gets a block if 32 of its hosts are wanted as pins, or if it is zoomed into.
Pins that a table has no room for get single counters. A packet touches each row once, so in each row a /24 belongs to one table, and to one value of the rest of its key.

Behind a narrow filter, a flooded /24 also **claims** a free block in the pipeline. It tries one block of each row, whose lease works as a slot's does. Once its packets have reached each of 16 groups
of hosts, it keeps the block until the window ends. That takes about 50 packets. The block lacks those, so it gives only lower bounds, but they name the victims in the first window.

## Details as built in 0.8.0

A table that counts by address also counts by prefix, which gives an upper bound for every key in the prefix. It starts with the /8s and its customers' prefixes.
When a stream node asks it to **zoom** into a prefix, that prefix gets counters of the next level: /16, /24, and for IPv6 on to /64. A zoom ends 16 to 32 windows after it was last asked for.

Zooming into an IPv4 /24 gives it a block of 256 exact counters, one for each host, from **host rows** that all tables share. Behind a narrow filter, a flooded /24 can also claim a free block by itself, within about 50 packets.
That names the victims in the flood's first window, with lower bounds.
