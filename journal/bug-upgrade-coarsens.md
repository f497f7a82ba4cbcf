# An upgrade on full switches can make queries coarse, or fail them (open)

**Found by** two independent model testers.

| on 0.5.0 | after the upgrade |
|---|---|
| 57 queries fill the switches, and 19 have an edit scheduled | 14 give `coarse` results until the edit begins. Seen three times, with no control. |
| 19 of the 57 were swapped for others | 8 are `failed`, as "no longer fits". |
| 12 payload queries | One turns coarse, as [mirrors now get less](bug-mirrors-take-spills.md). |

The first row's script seemed to show a stop too. It did not: it waited to get ahead of a `watch` that was still following.

**Cause,** by reading. An upgrade plans all queries afresh, from training, and the standing versions first. That need not find the layout that was reached step by step.

No fix was tried. `EndingQueryTest.KnownBugThoseThatTookItsPlaceStillFitAfterAnUpgrade` shows the second row. An attempt to show the first in a unit test passed.
