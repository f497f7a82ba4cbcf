# Pinning a flood's victims one window sooner

**Problem.** At full size the surge lost 257 results with rows on seed 501: 76 in its first window, 70 in its second, and about 14 in each later one.
A run learns of a victim after the close, when the next window's tables are already built. In `kestrel-hostile`, victims change every two windows,
so the pins never caught up.

Figures are single runs of real processes on `kestrel-surge` and `kestrel-hostile`, at a fortieth of the packet rate, on seed 501, which was tuned on.
The checked figures are in docs/reference/performance.md.

## Who looks

| option | verdict |
|---|---|
| Each switch pins its own heavy keys, with no message at all | A result is exact only if all 200 switches pin the key. A small victim has about 40 packets at a quiet switch by the time of the look, among 8 others in its cell, so some switch always misses it. An attack that enters at four switches is seen nowhere else. Worked out, not built. |
| Each query's owner looks | The least new code, but one more pull between every node and every switch: 12,800 tuples a window, and 320,000 in the wide form. Not built. |
| Up to eight nodes look for all queries, and take turns | Chosen. A calm window costs 1,600 reports. The surge's first costs 7,250 sightings for 4,000 victims. |

Switches all see the same flood. So the first round takes two keys from each and a count of the rest, and later rounds ask 1, 4 and 16 switches
for what is not yet known.

## What each step gained

| step | degraded results with rows: first window | second | later |
|---|---|---|---|
| before (at full size) | 76 | 70 | 14 |
| the look, pinning in the query's own tables | 44 | 8 | 8 |
| also in every table that counts all of the leading table's packets | 45 | 3 | 0 |

The first column differs only because the lower rate has fewer hard results. The last row includes the [shared reads](shared-reads.md), which account for
the last column. Its own gain was in tuples: two network-wide distinct counts took 1.6 million in the second window, and then 74,000. The victims were well under
those thresholds, so no look of theirs saw them, but three victims in one cell are not.

In `hostile`, every second window went from about 60 degraded results with rows to 18.

## What failed, and wrong guesses

- **One cutoff for calm and flood.** At a 48th of the threshold, a calm window pinned 2,400 single flows, and requests to switches rose by a quarter. The cutoff is now an eighth, and
  a 64th where a view's packets have doubled. That took back half of the rise. Most of the rest came from asking every post about every view, which only large views now are.
- **A victim behind a heavier one** is never its cell's incumbent. The latest spills name it, so the preview keeps 32,768 of them for each table.
- **We took the remaining `overflow` results for a full pool of pins.** The pins were there. A pinned key with no packets has no entry, so a follower did not know that
  it was pinned, read its cell in place of the key, and took the cell's rest as the bound. It struck only pairs of victims in one cell.
- **A host that another query had already pinned** is not reported, so its followers are pinned a window late. One victim in 4,000 did that. It was [fixed later](bugs/pinned-victim.md).

## The first window

It cannot be made exact this way. `syn_flood` must show that a victim received no data, in a table that takes 25 million packets a window at a switch.
Only a pin proves that, or whole spills, and a switch spills 750,000 in all.

Slots that a key claims in the pipeline would help the plain counts, 17 of the 76, and only if the flood starts with the window, before the meters run dry.
Joined counts, which are 32, would still lack the packets from before the claim. We did not build them.

A cheaper form needs no new register: an incumbent's votes tell how many packets its cell had before it was seated, and if those were all spilled, its count is exact.
It fails for any customer with two victims in one cell, so we put it at 10 results of 1,955, and left it.

## Details as built in c54366f8

### Looking ahead

What a run learns after the close is too late for the next window's tables. So each switch also reads its registers at 70% of a window:
the *preview*. Up to eight stream nodes, other ones each window, ask for the keys in it that are heavy, and either not pinned or far heavier than in the last window. A flood shows at many switches,
so they take its keys from one switch, and ask others only for what is new.

Those keys are pinned from the very next window: in the table where they showed, in the tables joined to it, and in those that count all its packets.
No result rests on a preview, so a lost one only delays the pins by a window.

## Details as built in 0.8.0

What a run learns comes too late for the next window, which has already begun. So each switch also reads its counters when 70% of a window has passed. A few stream nodes ask for the newly heavy keys in this **preview**,
and have them pinned from the very next window. A long table is previewed only in the last window of its period. No result rests on a preview, so a lost one only delays the pins.
