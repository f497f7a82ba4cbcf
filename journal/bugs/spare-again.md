# After a restore, a move to a former host needed two requests

**Found by** an independent model tester (tester28).

**How it showed.** A switch moved to a spare host and back after a backup, which was then restored. Its next move to the spare was acknowledged, but results lacked it until `node add` was repeated.

**Cause.** It came with the fix for [a switch that was counted at its old host](joined-and-moved-counts-old-host.md). `VacatedSeats::AsPlanned` took the next term at the vacated address for the undone one, even if an operator asked for it.

**Fix.** A member records the last term that a request gave it (`requested_from`), and such a term is never taken for an undone one.
The first idea was to match only a name's first term. But a stale process at the spare host can also get a later term by itself, if the switch is down after the restore. It would then be counted without any packets.

**Cost.** Plans and the catalog have one more optional field, from protocol level 2 on. While a node of the last release is a member, the move still takes two requests, as `status` says.

**Tests.** `VacatedSeatsTest.AMoveToAFormerSpareIsCountedOnlyIfItWasRequested`, which was expected to fail, and `MembershipTest.APlanSaysWhichTermsWereRequestedOnceAllNodesCanReadThat`. The tester's steps were repeated on real processes.
