# Inspecting a victim

## The problem

Finding an attack's vector took six hand-written queries, and in a surge they gave nothing. In `small-hostile` on real processes, a `top 10` of one /8's sources was admitted late,
with 37 tuples left of the 338 that it needed. Both its results were `throttled`, with no rows.

## Options

| design | outcome |
|---|---|
| Exact `top` queries by port, flags and source, with a reservation | Not built. Each takes a table, and their cost grows with the attack: spoofed sources and random ports are flat, so no cutoff thins them. No fixed reserve covers that. |
| A sampler in each switch, with messages of its own | Not built. It would need its own accounting, failover and access rules. |
| A new field with a frame's first 128 bytes | Begun, and dropped. A query that ends in `filter` already gives whole packets, and a new field would have changed those queries' rows. |
| **A count by switch, and a thinned mirror** | Chosen. Both are ordinary queries of one window. Neither has a key, so neither costs more as the attack grows. |

A mirror's meter passes a window's first packets, which is no fair sample. Thinning is fair, but needs the rate, and training does not know the attack.
So the command chooses the thinning, and checks the sample's size against the exact counts. A stream node reads at most 2,000 packets of a sample, so a wrong guess stays within the reservation.

## Wrong guesses

- **Counting first, and sampling afterwards.** That took 13 to 17 s in six inspections. `small-hostile` moves its victims every 6 s, and two of its three had gone by then.
  Now the first window is sampled too, by a guess, and a later window with far less traffic does not replace it.
- **That units are what a full switch lacks.** The first reserve placed two hand-made tables. Two hundred tiny queries then used up `metadata_bits`, and the inspection was refused.
  Now a newcomer that adds a table must leave a program in which a real inspection passes every limit.
- **That late queries could be checked with the loans in place.** The inspection was still 4 bits short. The check now takes back all that an inspection could.

Mirrors leave out packets whose payload a snap length has cut, which would bias a sample towards small packets. So a sample takes them as they were captured.

## What the reserve costs

These are single unpaced runs of `needlepoint run` with seed 611, on 20 switches for 20 windows. They count statuses, and were not compared with the reference.
The last column adds two inspections of a /8 in every window, as standing queries, whose own results are not counted. One of them sampled 313 to 1,107 packets a window, also in the surge.

| exact results; rows named | before | with the reserve | with two inspections |
|---|---|---|---|
| `small-surge` | 97.2%; 26,869 | 97.2%; 26,795 | 97.2%; 26,101 |
| `small-hostile` | 94.7%; 31,562 | 94.8%; 34,383 | 94.6%; 35,506 |

No more of the scenarios' changes were refused than before.

## Sampled switches

A sampled switch's packets were thinned twice, by the router and for the inspection, so they had a thousandth of their share. Weights alone would not mend that: of 3 million packets, one in 1,000 and then one in 4,096 leaves none.
So the switch divides the thinning by its own rate, down to one in two. The report weighs each of its packets by the switch's estimate over the number that it gave, which needs no rate.
Repeating a sample until it stood for as many packets as any other would have needed no weights, but one packet could then have earned a rule.

## Left open

- Frames are rebuilt from parsed fields, and have no times of their own. Real bytes would need the pipeline to carry each frame.
- A cluster's first request, and the growth of running queries, need not leave the room in the switches.
- It has not been run at full size.

## Details as built in 0.8.0

### The sample and the reserve

It counts the victim's packets at each switch for one window, and takes a random sample of them. If that sample was too thin or too dense, it tries again, up to three times in all.
Each try takes about two windows. It gives up if the cluster stops for `--timeout` seconds. It sees only traffic that comes after you ask, unless you give [`--from`](../docs/operations/recording.md#a-post-mortem).
`--quick` takes four samples of different densities at once, if there is room for them, so that one try is usually enough.

- With [sampled switches](../docs/operations/sampled-routers.md) the counts are lower bounds, and `estimate` has the best figures, which the text shows. Such a switch gives at most every other sample, so its packets weigh more in the shares.
- A flood's sample has 250 to 2,000 packets, or fewer if they are large. With 500, a share is within 4.5 points of the truth 19 times in 20.
- `sample.whole` is false if the sample's size disagrees with the counts, or reached its limit. It may then favour some packets, so it gives no rule.
- If the traffic falls to under a quarter between tries, the report is of the earlier window, and says so.

A kind is a protocol, with its TCP flags or ICMP type, as in `TCP SYN to port 443`, `UDP from port 123` or `UDP fragments`. A port is named if it has a tenth of such packets. A first fragment goes by its port, if that is named. The kind with most packets comes first.

| of | is kept |
|---|---|
| tuples | Enough for eight at once, up to 5% of the budget. One takes at most 2,000 tuples, and a few for each switch. While none runs, other queries use those tuples. |
| the switches | Room for one of a single prefix, which every new or growing query must leave. It is lent out meanwhile. Switches with under 48 stateful units keep none, and on those with under 16,000 spills a window, only later queries leave it. |

The label `inspect_one_in` marks an inspection's queries, and any other query with that label is refused.

Alerts are inspected one at a time, so [group](../docs/operations/alerts.md#one-alert-for-one-attack) those of a query that a carpet attack may trigger. All of a group's `prefixes` then get their rules from one inspection, and each counts towards `--max-rules`.
A group's prefix that came too late for the inspection borrows its kinds until the next one.
