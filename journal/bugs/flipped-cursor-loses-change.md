# A flipped bit in a cursor makes one etcd member acknowledge a change alone

**Found by** an independent model tester (vault).

**How it showed.** A bit was flipped in a query's cursor on one member, while queries were being added. An acknowledged query was then gone, after 2 of 4 flips. Nodes started again as after a restore, and results came late. A flip in the leading planner's name made `watch` repeat a window.

**Cause.** etcd itself compares these two kinds of value in conditions, and checks no checksum. The damaged member skips each such write, and from then on counts its revisions differently. Until its audit stops it, which took three to five seconds, its records lack those writes, though all their checksums hold.

**Fix, in part.** A node that saw the revisions go back asked the same member again, took the store for restored, and forgot the revision that it had seen. It now asks the other members first, and goes on with one of them.

**Test.** `EtcdClientTest.OneMemberThatIsBehindIsNoRestore`.

**A second fix.** With that alone, 13 flips still lost one acknowledged query, as a node that uses the damaged member all along sees nothing wrong. A change now succeeds only once a second member shows its record at the same revision, and otherwise the client gets 503 and repeats it. That costs each change one more read. `EtcdClientTest.AChangeThatOneMemberAloneHasTakenIsNotAcknowledged` shows it.

## Still open

The tester's script still exits with 1. In 12 flips with both fixes no query was lost, but `watch` skipped windows three times, and once all nodes took the store for restored. Nor was one lost in 36 more, where the script looked only for that. Results, watches and the answer to a repeated request are not confirmed at a second member, nor is a change if no other member answers in time.
The values are a few dozen bytes, and most are written again in every window. A cure would give up conditions on values, as a condition on a revision reads far fewer bytes.
