# A member's capture that was changed by hand was not compared

**Found by** the model that added the comparison for new switches.

**How it showed.** After `b.pcap` was changed to `a.pcap` in the cluster file, both switches counted the same packets in `exact` results.

**Cause.** Only a new switch compared its capture with its neighbours'.

**Fix.** A member compares it again when it starts, unless its extent is the one in the cluster file and its saved index still fits.

**Test.** `test_a_member_that_is_given_a_copy_by_hand_is_refused`, which was expected to fail before.

**Cost.** Such a switch reads its neighbours' captures through before it counts.

**Still open.** It cannot read the captures of other hosts.
