# A switch that a request moved to another site was missing for good

**Found by** an independent model tester, as a lead.

**How it showed.** A running switch's file names site `lon`. `node add switch NAME ADDRESS --site par` is accepted, and from then on every result is `switch_missing`.

**Cause.** The request gives the switch a new id. The process looked its seat up by its file's site, found its old id, and stayed out. A unit test even asked for that,
as "a file undoes no request".

**Fix.** A file whose site the switch has had gets the latest seat at its address. The file still undoes nothing.

**Tests.** `test_a_switch_follows_a_request_for_another_site_than_its_files`, which was `degraded` before. `MembershipTest.AFileUndoesNoRequest` now expects the request's site where it expected no seat.

**The first fix looked only at the switch's present address.** Its reviewer showed that a switch which also moved went back to its file's site, in `exact` results (`move_undoes_site`). `MembershipTest.ASiteFromARequestOutlastsAMove`.
