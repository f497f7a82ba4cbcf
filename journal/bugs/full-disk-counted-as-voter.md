# A member with a full disk was counted as a voter

**Found by** a model tester that read the code. We did not stage it on real disks.

**How it would show.** All three restart, and one has no room, so two serve. One of those restarts. The other waits 64 s before it stops to compare disks.

**Cause.** The full member had been called to start, and `MustStop` took every called member for a voter that is on its way.

**Fix.** A stop with a full disk counts as waiting, and never ends: with room the guard begins a new one. A recovery no longer starts one member beside a full one.
It copies to a member with room at once, or waits for room.

**Tests.** `GuardRulesTest.AMemberThatWasCalledButHasNoRoomIsNoVoter` and `RecoveryTest.AVoterWhoseDiskIsFullIsNotCountedOnToStart`.
