# Distinct counts that a SYN surge floods

## Problem

In the full-size surge (seed 501, commit fb6a874), two kinds of query stayed degraded in every window of the surge.

| query | degraded results a window | cause |
|---|---|---|
| `carpet_bombing` | about 9 of customers; the network-wide one named 100 of 168 rows | A /24's eight victims evicted each other from the cache of pairs. Their repeats drained the meters, and a count with a lost spill has no upper bound. |
| `superspreader` | about 20, nearly all with an entry that covers all keys | Spoofed sources put more than the threshold in every cell. |

## Method

`tuples_bench` on `kestrel-surge.toml`, seed 501, at a twentieth of the packet rate, planned with all 500 queries and run for
the kinds in question. Then real processes, unpaced, at a fortieth. At such rates no /24 has 65 live hosts, so
those runs had 500,000 destinations, which gives about 178 true rows. No figure here is from the full rate.

## Bitmaps

A /24 has 256 hosts, so a pinned one needs 256 bits to know which it has seen. No pair evicts another, and the agent can read
the hosts from the register, so no meter is involved. The stream side did not change.

| | cache | bitmaps |
|---|---|---|
| network-wide report, in the bench: /24s in doubt in the third and fourth windows | 117 and 159 | none |
| its tuples a window | 243,000 | about 240,000 |
| the table's register bits for this, at full size | 4.5 million | 2.0 million |

| rival, not built | why not |
|---|---|
| A larger cache, or more ways | Three victims in one set still drain a meter. It only gets rarer. |
| Skipping the victims, as below | Their number would widen a count whose threshold is 64, and they count towards it. |
| A bitmap for each cell's incumbent, for the first window | It gives lower bounds only, so it would name rows and make no result exact. |
| Sending a bitmap as one tuple | Each host is a record by our counting rules. |

Switches that are asked at once send the same hosts. Runs with many keys already asked in waves, but no part of a divided run had enough keys to
count as one, and the first eight switches were always asked together. With both put right, the network-wide report took 190,000 tuples a window in real
processes, against 460,000 to 500,000, and was exact one window sooner. In the one calm window that we timed, it came after 0.76 s, against 0.36 s.

IPv6 networks have too many hosts for a bitmap, and keep the cache.

## Skips

Skipping a destination takes all its pairs out of the cells, and adds one to each upper bound. Of 32 queries, the surge floods 19.

| step | degraded in the second window | in later ones |
|---|---|---|
| before | 19 | 19 |
| runs find the hot elements; a list may take a quarter of the threshold | 19 | 4 |
| half the threshold, and views of several regions | 19 | 0 |
| the lookout finds them too | 0 | 0 |
| the same, in real processes | 7 | 2, then 1 |
| a flooded run finishes its search, and its price and cutoffs are forgotten | 0 | 0 |

The 32 queries take about 205,000 tuples a window while they skip, against 117,000 in calm, as less of the threshold is left for
cutoffs. Finding the elements takes about 5,000 for the lookout, and a flooded network-wide run takes 13,000 to 28,000 in all.

Choices:

- **One list for all switches.** If each agent chose its own, the bound would need the union, and the sum of 200 lengths is far over a customer's threshold.
- **No reading of hit counters in a steady flood.** The header has their sum, which is enough to know when to empty the list. They
  are read one by one only when the cells are flooded again, so that the new list keeps what is still hot.
- **The lookout adds and the run replaces.** The lookout asks at most 21 switches in depth, so it cannot know what to drop.
- **A flood is a leap, not a level.** Calm cells hold from a sixteenth to half of the threshold, by plan. The lookout has no
  history, so there the switch compares with its own last window.

Wrong guesses:

- We took every table that is keyed by source to have one region for each view. The network-wide ones are cut by source prefix.
- The bench showed nothing left to do. In real processes the scheduler ended a flooded run as futile after one round. Its part list then replaced the
  lookout's whole one, and its price of 3 million tuples kept the next window's run from starting.

## What is left

- In `kestrel-hostile.toml` half the victims change in the middle of every second window, and those windows stay degraded. Of the 27 queries that it
  floods, real processes had 27, 4, 19, 10, 23, 19 and 14 degraded in its seven windows. So the windows between changes often fail too, and we did not find out why.
  We cut the leap that the lookout needs to a quarter, but have no whole run from before, so that gain is unproved.
- The network-wide query of `small-surge.toml` has a threshold of 268 against 800 victims, so no list can help it.
- The network-wide `carpet_bombing` takes about 2 s, and is still throttled in the second window, with 170 of 178 rows.

## Details as built in c54366f8

### Distinct counts

A flood overruns the spills of the switches where it enters. They then keep a sample 16 times thinner, which names a victim at twice its threshold and
clears the cells that victims share. For scoped queries they also keep the whole sample of each key that is not far over its threshold, if the flood enters at about 20 switches or more.
