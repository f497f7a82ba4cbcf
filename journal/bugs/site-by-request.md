# A switch that a request moved to another site was missing for good

**Found by** an independent model tester, as a lead.

**How it showed.** A running switch's file names site `lon`. `node add switch NAME ADDRESS --site par` is accepted, and from then on every result is `switch_missing`.

**Cause.** The request gives the switch a new id. The process looked its seat up by its file's site, found its old id, and stayed out. A unit test even asked for that,
as "a file undoes no request".

**Fix.** A file whose site the switch has had gets the latest seat at its address. The file still undoes nothing.

**Tests.** `test_a_switch_follows_a_request_for_another_site_than_its_files`, which was `degraded` before. `MembershipTest.AFileUndoesNoRequest` now expects the request's site where it expected no seat.

**The first fix looked only at the switch's present address.** Its reviewer showed that a switch which also moved went back to its file's site, in `exact` results (`move_undoes_site`). `MembershipTest.ASiteFromARequestOutlastsAMove`.

## A scheduled change cost three windows, and still costs one

**Cause.** A process has one id. It took its new one three windows early, so that it could not be late, and its old self was missing from then on.

**Fix.** A running switch keeps its id until 2 s before the change. On real processes with 3 s windows, one window lacked it, where three had.
`test_a_switch_counts_until_its_new_site_is_nearly_due` failed before.

**Cost.** A switch that takes over about 1.5 s to start again misses its new self's first window too.

**Still open.** The last window at the old site is `switch_missing`: `test_a_scheduled_change_of_site_costs_no_window`. The process would have to answer for that window under one id while it counts the next
under another, and connections, pins and snapshots all belong to one id. That was not tried.

The open long window lacks the switch for the same reason: `test_a_change_of_site_keeps_the_counts_of_the_open_long_window`. Handing its long tables to its new self would not make that result exact, as the packets of the change itself are counted under neither id.
