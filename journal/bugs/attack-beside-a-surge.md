# An attack beside a surge raised no alert

**Found by** the runs on many hosts, and shown on real processes by the independent model tester `deadlines` (`small_attack_beside_surge`).

**How it showed.** Two of six attacks at four times the threshold never raised an alert, while a surge on 320 other hosts overran the budget. In a later run of the unchanged program all six did, so it is a matter of luck.

**Causes.** A key that was only in `affected` raised nothing. And a run that cannot afford every key lists and names the largest, so a surge of larger keys hid a smaller one for as long as it lasted.

**Fixes.**

- A query whose results leave keys without an alert in doubt for two windows raises its alert that has no key, with a list of them (`delivery/unseen.h`). One window is not enough, as any takeover would then page somebody. Nor is a missing switch, which would raise an alert for every query.
- After such a run, the next gives some slices a turn (`fetch/sweep.h`). It lists them apart at three switches, and names their keys first. The turn follows from the window's number.

Two designs were rejected on paper. Exempting the cells of keys that were named lately would hide a key that shares one. Putting the turn's list into the ledger would be unsound, as runs that share reads would not hear it, and would then trust scans that leave its keys out. So that list only picks keys to read.

**Cost.** Over the tests' 17 windows, rows fell from 325 to 314 with 24 victims, and were 473 and 474 with 100. The largest victims are now rows in fewer windows.

**Limits.** A turn comes within 64 windows, so a short attack may get only the alert without a key. So may one in a slice with more large keys than a run can list, or in a query that names no key at all.

**Tests.** `UnseenTest` and `LastingFlood`. The latter replaces a test with a flood of four windows. Both of its cases fail without turns.
`LastingFlood.KnownBugSoIsOneThatEndsBeforeItsTurn` shows the first limit.
