# In a spoofed flood, an `affected` entry covers all keys (open, and in part impossible to fix)

**Found by** the published runs, and shown on real processes by the independent model tester `deadlines` (`affected_covers_all_keys`).

**It shows** in a surge's first four windows, for `superspreader` and `port_scan`. The tables have then grown, and both are exact.

**Cause.** In a logged run of the script, about 144,000 pairs fell into tables with 1,100 and 1,700 entries in use, against thresholds of 60 and 50. So the average cell was well over its threshold.
Keys are hashed to cells, so any one cell that is not cleared stands for keys all over the address space. Splitting the entry into halves would say nothing more.

**Where spills are lost, no narrower entry is true.** `SpoofedFlood.AFullCellIsTheSameWithASpreaderAtAnyAddress` replaces 100 of a flood's packets by those of one spreader, in each /8 in turn. The switch's entries, spills and summary are the same bytes every time.
A result that ruled any of those sources out would be a silent undercount for one of the inputs.

**Where the switches hold every spill,** the answer exists, but a tuple for each pair is twelve times the script's whole budget for a window. We did not check whether the script's spills were whole. These ways round that were weighed on paper, and none was built:

| way | why not |
|---|---|
| Skip the victims. | It takes effect two windows later, and needs fewer victims than half the threshold. The script floods 200 prefixes. |
| Count pairs by the source's prefix. | Each /8 holds about 560 pairs, so it takes thousands of counters for a query, in calm traffic too. |
| For `port_scan`, count pairs by the destination's prefix. | It would narrow that query's entry to the flooded networks. Only tables that add up have such counts, so it is a new unit in the switch model. |
| Let the agent count its spills by key. | It would settle both queries, but it is a new kind of question, and moves a query's work to the switch's CPU. |

**Test.** `Starvation.KnownBugAResultKeyedBySourceListsItsAffectedKeysInAFloodsFirstWindow`. The script still fails.
