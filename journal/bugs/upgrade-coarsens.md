# An upgrade on full switches made queries coarse, or failed them

**Found by** two independent model testers.

| on 0.5.0 | after the upgrade |
|---|---|
| 57 queries fill the switches, and 19 have an edit scheduled | 14 gave `coarse` results until the edit began. |
| 19 of the 57 were swapped for others | 8 were `failed`, as "no longer fits". |
| 12 payload queries | One turned coarse, as [mirrors now get less](mirrors-take-spills.md). |

**Cause.** An upgrade read only the queries' texts, and planned them afresh from training.

- A query has several forms: tables, tables with less room, a mirror, coarse tables. A full cluster has reached a mix of them step by step. A first plan takes the best forms first, and the last queries then fit in none.
- Versions that were to end were added last, as newcomers under other names. So their tuples were booked twice, and they came late.
- Mirrors' needs may now take only half of the agent's memory.

**Fix.** The rebuilder decodes the queries of 0.5.0's plans (`store/former_plan.h`). Each is compiled and split anew, in the form that it had, and keeps its room, measured loads, reservation and fallback (`allocate/resume.h`).
No step or table of the old release is run. Mirrors may keep the needs that they came with. Only if a plan cannot be read, or does not fit like that, are all planned afresh as before, and the planner logs why.

**Not tried, and why.** Another order, or a plan with no spare room: the fresh plan already went down to bare needs, and no order says which queries were mirrors.

**What failed.**

- Halving the mirrors' needs. It passed its unit test, but on real processes they still did not fit: 0.5.0 let needs take more than twice today's limit. It would also have made them overflow.
- The testers' scripts were lost, and no guess at their settings showed the scheduled edit's harm on real processes. So its cause is from reading, and only a unit test shows it.

**On real processes,** from the released 0.5.0, with one run each:

| case | before the fix | with it |
|---|---|---|
| 84 queries fill default switches, and 28 are swapped for 30 | 1 failed | all exact |
| The same with `metadata_bits = 2700`, and 34 new ones | 6 failed; none if 0.5.0 is restarted instead | all exact |
| 58 fill small switches, and 20 are swapped | all exact | all exact |
| A third have an edit scheduled, with five settings | none got worse | none got worse, in the four that were run |
| 12 payload queries, of which one is coarse | 7 turned coarse | none did |
| 114 trained queries of many kinds, short of tuples | 3 were `refining` in one window | none got worse |

**Cost.**

- A copy of 0.5.0's query and tap structs. The plan's layout changed again, by `Tap::inherited_spills`.
- An upgrade no longer tidies a plan, so a query that was coarse or a mirror stays so until room is freed, or it is added again.
  In the trained case 61 of 456 results were coarse, as 58 were on 0.5.0, and a fresh plan had 32.
- While inherited mirrors need over half of the memory, counts have as few spills as on 0.5.0, and no other mirror is admitted whole.

**Still open.** The plans of 0.4.0 and earlier are not decoded: `EndingQueryTest.KnownBugThoseThatTookItsPlaceStillFitAfterAnUpgradeFromAnOlderRelease`, which is the old test unchanged.

**Tests.** `EndingQueryTest.ThoseThatTookItsPlaceStillFitAfterAnUpgrade`, `EndingQueryTest.KeepsItsFormUntilItsEditBegins`, `ResumeTest`, and `FormerPlan.IsReadFromWhatThatReleaseStored` on a recorded store.

## Since then

First plans and later requests now use [one search](../admission-rule.md), and the test of older releases passes, without `KnownBug` in its name. Those releases' plans are still made afresh, so nothing guarantees that every full cluster fits again.
