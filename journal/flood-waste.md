# What a flood's tuples were wasted on

**The problem.** [At full size](full-size.md), `kestrel-surge` named fewer rows than release 0.6.0, and its second window had more degraded results. Most were throttled, though a third of the budget was idle.

**Method.** The rig, on virtual time. `kestrel-surge` was recorded once at full size on seed 601, **which all was tuned on**, for a calm window and the surge's first two.
Each try replayed that recording with its plans and pins, and logged what every round of every run bought. These replays were not checked against the reference.

## Causes

The scheduler's order was not the main fault. Runs bought things that decided nothing, and waited for each other.

| cause | what it cost | now |
|---|---|---|
| A part that expected to finish asked the prefix row for all its prefixes, about 200 from each switch. | About 700,000 of the first window's 4 million tuples. | A run asks for at most 32 from the mean switch. |
| Pinned victims' pairs made a distinct view seem crowded, so all of it was drawn. | 600,000 of the second window's 3.3 million. | Only the pairs in cells count. |
| Queries that share a leading view took turns for every round, even for questions about their followers. | Two of four network-wide SYN queries named 1,002 and 1,551 of 4,000 victims. | Followers are asked at any time. |
| A pinned source, listed first, hid that a superspreader's cells were flooded. | Four results were each cut into 64 parts, which all found the flood anew. | Pinned keys are no evidence about anonymous cells that have lost too much. |
| The second window inherited the first one's price, though it has pins and skips. | Results of 20,000 tuples ranked as if they took 1.7 million. | It begins at the price from before the flood. |
| A run that had named its keys was divided to fetch their values. | Its parts got no tuples, and named 3 of its 56 rows. | On a crowded node it stays whole. |
| Parts of a distinct count listed the whole view before they proved any key. | 831 rows in the first window, against 1,926 with naming first. | They name first, as parts of counts do. |

Three smaller changes came with these. A new part guesses at its share of a view's entries, and not at a whole view's. A part follows a count's key once that has passed its bound, and tightens its followers if the whole query has many keys.
A light and steady result keeps its standing though the plan expects less of it.

## Results

| full-size surge: first window; second | degraded results | alert rows named | entries that cover all keys, second window |
|---|---|---|---|
| before | 34; 15 | 11,040; 17,812 | 5 |
| after | 31; 5 | 17,619; 19,914 | 0 |
| without the old price | 32; 8 | 17,619; 19,886 | 1 |
| without the rule for pinned sources | 32; 5 | 17,681; 19,753 | 0 |
| with turns for followers | 32; 5 | 17,431; 19,735 | 0 |
| with no limit on prefixes | 33; 6 | 15,408; 19,715 | 0 |
| with pinned pairs counted for draws | 31; 5 | 17,619; 17,569 | 0 |

The gains overlap. Turns did most of their harm behind the long prefix rounds, and the old price also undoes a needless division.

The four network-wide SYN queries have 16,000 true rows, by their exact second window. In the first they named 64% of those, and now name 97%. The target is 99%.

| seed 601: before → after | degraded results | rows named |
|---|---|---|
| `kestrel-hostile` at an eighth of the rate, seed 602, three windows, with an early form of the old price | 72 → 65 | 22,227 → 24,135 |
| `small-surge`, ten windows, like the next three | 36 → 37 | 14,223 → 14,598 |
| `small-hostile` | 81 → 79 | 17,134 → 18,915 |
| `small-mixed` | 21 → 17 | 15,048 → 14,764 |
| `small-storm` | 0 → 0 | 1,327 → 1,327 |
| `hosting`, twelve windows with live plans, like the next two | 329 → 277 | 22,787 → 23,197 |
| `scrubbing` | 44 → 42 | 16,960 → 16,966 |
| `exchange` | 60 → 60 | 21,087 → 21,087 |

Any change moves the small scenarios by about four results and several hundred rows. Both tables are from before two last edits: a flooded run now settles the keys that it knows, and the rule for pinned sources needs lost spills.

These are of the final code, on the fresh seed 742, with live plans and all 20 windows counted. Every result was checked, and none was wrong or late.
The earlier build also lacks the change to Protocol Buffers, which gave views other ids.

| before → after, % | exact share | attack rows named |
|---|---|---|
| `small-surge` | 92.3 → 93.0 | 78.2 → 78.4 |
| `small-hostile` | 85.0 → **84.2** | 64.9 → 76.6 |
| `small-mixed` | 94.3 → 94.3 | 73.3 → **72.3** |
| `small-storm` | 99.9 → **99.6** | 100 → **98.8** |

## What did not help

- **No worth for a run that has named its keys and cannot be exact.** At full size it named about 250 more rows in the first window. In `small-mixed` it named 984 for 2,086, since crowded cells there hide most victims.
- **Pricing the second window by what the first spent,** or by a quarter of that. The first left 6 or 7 degraded results, and the second was no better than the old price, which needs no constant.
- **A wrong guess** was that the idle budget lay on idle nodes. All 64 took from 50,000 to 76,000 tuples in the first window.

## What is left

- **The idle budget rose from 32 to 38%,** as waste was removed. It lies at every node, late in the window. Flooded runs stop asking at 2.6 s, and a third of the last turn is kept for the next window's light results.
  By arithmetic, that alone leaves about a quarter idle. The target of 10% needs runs that go on across the close, against the target for delivery.
- **The exact share barely moved among results with rows:** 19 were degraded before, and 16 are now. Victims lose counts at the switch in their first window, and some distinct counts lie too near their thresholds.
- One customer's `many_source_ddos` still fetches 67,000 samples a window for eight keys that they cannot decide. A test on a thinner sample would save 2% of the tuples, and was not built.
- **The median delivery is set by the switches' register reads.** With those a thousand times faster, the median of the surge's first window fell from about 130 ms to 46 ms.
  Tables now have slots and host rows to read as well, which is the likely reason that it rose. Neither it nor the storm's tuples were improved.
