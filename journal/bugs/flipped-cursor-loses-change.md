# A flipped bit in a cursor makes one etcd member acknowledge a change alone

**Found by** an independent model tester (vault).

**How it showed.** A bit was flipped in a query's cursor on one member, while queries were being added. An acknowledged query was then gone, after 2 of 4 flips. Nodes started again as after a restore, and results came late. A flip in the leading planner's name made `watch` repeat a window.

**Cause.** etcd itself compares these two kinds of value in conditions, and checks no checksum. The damaged member skips each such write, and from then on counts its revisions differently. Until its audit stops it, which took three to five seconds, its records lack those writes, though all their checksums hold.

**Fix, in part.** A node that saw the revisions go back asked the same member again, took the store for restored, and forgot the revision that it had seen. It now asks the other members first, and goes on with one of them.

**Test.** `EtcdClientTest.OneMemberThatIsBehindIsNoRestore`.

## Still open

A node that was using the damaged member all along sees nothing wrong. After 13 flips with that fix, one acknowledged query was gone, and `watch` skipped one window and repeated another.
The values are a few dozen bytes, and most are written again in every window. A cure would confirm each change at a second member, or give up conditions on values.
