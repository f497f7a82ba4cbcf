# Splitting a query so that it is cheap

**Problem.** The split took a `reduce` as written. A histogram by `frame.len / 128` was counted by whole
length, a site × /8 matrix had 40 times the keys that a switch can see, and a query with no plain
threshold on one table was read whole. Neither of the first two was ever exact.

**Decision.** Rewrite the steps before splitting, one small pass for each identity, and keep the
readers general. Bounds are still derived by evaluation, so a rewrite has only to give the same rows;
the property tests compare it with the reference, which does none of this.

## What each change gains

Tuples a window, and `!` where results were degraded. Each query needs one change, so its row is that
change alone. `tuples_bench scenarios/shapes.toml --windows 5 --warm-up 2` stops a run at 120,000.
The first two rows are operator.npq alone on 200 switches at 40 million packets a second, where a run
stops at 600,000. "Before" still sent a header from each switch in each round, a few hundred tuples.

| change | query | before | after |
|---|---|---|---|
| a shift is a key | `sizes` | 279,103 | 2,200 |
| a reader for each site; a pin for each of few keys | `site_matrix` | 600,000 ! | 43,920 |
| a reader for each switch | `busy_at_a_switch` | 25,701 ! | 885 |
| a reader for each site | `busy_at_a_site` | 25,106 ! | 10,542 |
| count by the bits that a key depends on | `odd_buckets`; `low_ports` | 28,842; 57,528 | 2,279; 1,240 |
| tests of keys move back to the packets | `scoped_late` | 25,205 | 4,070 |
| a regrouped total is counted by its own keys | `regrouped_total` | 119,999 ! | 12,883 |
| a count of finer groups is a distinct count | `regrouped_count` | 120,000 ! | 8,617 |
| a filter narrows bounds, so the rarer part leads | `share_of_icmp`; `share_of_syns` | 96,974; 35,814 | 7,408; 16,963 |
| a follower may have other keys | `share_of_its_network`; `never_answers` | 119,999 !; 40,301 | 16,666; 3,366 |
| one counter for two thresholds | `packets_or_bytes` | 120,000 ! | 18,185 |
| none needed | `band`; `jumped`; `source_counts` | 22,198; 31,578; 8,974 | the same |

The matrix's floor is 43,900: every switch sees 220 /8s. The last change has a cost. Once
`packets_or_bytes` ran in full, four other queries of that scenario lost spills and left keys in doubt
under the first plan. `tuples_bench` does not replan. A real run of 10 windows on 6 stream nodes had no
wrong result and 118 of 150 exact: ten queries always, and five that lacked spills for new keys in 5 to 8
windows.

## Choices

**Aggregates that count different packets** get a table each, joined on the stream side. Letting a
counter add 0 for a missing field would save a table, but not for `min`, nor for a sum of fields from two
headers, and it would put a test on the packet path. Where a filter or a key implies the field, as in
every stock query, there is one table as before.

**`switch` and `site`** leave the table. Keeping them in the key would have needed the training, the
pins and the ledger each to know that a key exists at only some switches. A reader for each origin
needs none of that. It cannot be divided among nodes, and a table that a query also reads as a whole
keeps the key. Only this side was built.

**Two thresholds** share a sum of max(length, B / A). Adding B / A to each length would also do, but
is up to twice as loose and can overflow.

## Wrong guesses

- Bands and differences over `previous` were expected to need work. Evaluation already finds their
  thresholds.
- A degraded `top` was thought to withhold certain rows. It names them: cut to 6,000 tuples, `top 100`
  on small-ops names 12. It names none when the scan stops so early that any unlisted key could be first.

## Left

- `top 10 by bytes` over UDP ports is split well and still not exact. Its last places go to new ports in
  each window, which no pin holds, so it needs all its spills.
- A key such as `frame.len / 100` beside an address has no threshold, as 25 of the table's keys make one.
- A finer table that must give a `max` is read whole once a coarse total passes.

## Details as built in c54366f8

Before the split, tests of keys move back to the packets, and a `reduce` that only regroups a finer one is counted by its own keys.
Leaves that share a table may have nested scopes if the tested field is a key. If it is not, scopes that overlap take separate tables.
A query's owner is the least busy of the stream nodes that have the fewest queries over the same packets.

## Details as built in 0.8.0

### The split

| After its filters and maps, the path has | The leaf |
|---|---|
| `reduce` by plain keys, with `count`, `min` or `max` of a field, or `sum` of a linear expression | counts in registers, each term of a sum apart |
| `distinct`, then `reduce count()` by some of its columns or their prefixes | counts new pairs, and spills them |
| any other `distinct` of plain keys | counts packets by those keys |
| anything else, on fields that a switch reads and that every matching packet has | counts packets by those fields |
| anything else | mirrors packets, with only the fields that are needed |

A plain key is a field, `field & mask`, `field / 128` or `field % 16` for any power of two, or
`prefix(address, n)`. Any other key is counted by the bits that it depends on. `switch` and `site` need no room in a table.

A switch can compare plain keys with constants, joined by `and`, `or` and `not`, in up to 64 rules. Any other test runs on a stream node. A test of a deep field, such as `payload`, needs a mirror.

If the query can have no rows while one leaf's count stays under some value, that leaf can **lead**: the switches keep quiet about the keys under their share of the value.
The most selective such leaf leads, and the leaves that are joined to it are read only for its keys. A query with no such leaf and no `top` needs room and tuples for all its keys.

### Sharing

Leaves that differ only in their threshold, or in a test such as `ip.dst in customer`, share one table, in which each customer's prefixes are a **region** with its own cells.
That is how hundreds of queries fit in a switch. A wide range of addresses is cut into regions of about equal traffic, so that an overflow affects one prefix and not every key.
