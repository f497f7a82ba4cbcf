# One flipped bit on one etcd disk spreads to all three

**Found by** an independent model tester (tester31).

**How it showed.** One bit flipped in the database file of the leading member, and the members were then restarted one at a time. Afterwards all three held the damaged value.
In a short result, `history` gave an `exact` count of 26 where 36 had been delivered, in 2 of 2 runs. In the stored queries, `query ls` and `query rm` failed while `status` exited with 0, in 2 of 3.

**Cause.** etcd has no checksum on values, and nothing compares the members. A member that restarts gives up its own copy and takes the leader's. Results under 400 bytes were stored plain, so they lacked the checksum that compression gives the others.

**Fix, for the wrong answer.** Every result is compressed. All releases read that form. `ResultLog.NoFlippedBitChangesASmallResultUnnoticed` flips each bit of a stored result, and failed before the fix.
The tester's script looks for the count in the stored bytes, so it cannot run on the new form. Another tester flipped a bit on a real disk and got an error, and 753 more flips each gave an error or the right answer. A stretch's count and a result's key still have no checksum. Short results that an earlier release stored stay without a checksum until they leave the store.

## The damage no longer spreads

[Checksums and audits](../store-damage.md) has the design, its costs and the ideas that were dropped. `tests/store_damage_test.py` flips a bit in each kind of record, on the leader and on a follower, and restarts all members in turn. Its four tests fail on 0.8.0.

## Still open

A checksum cannot cover the revision that etcd gives a record, as the writer does not know it. A bit that flips in those few bytes is found only by the next audit, which at 2 GiB of results takes 35 minutes. A node that reads such a record from the damaged member meanwhile can make a write conditional on the wrong revision, which only that member then takes, and acknowledges. `ChecksumsTest.KnownBugNorDoesOneOfItsRevision` shows the gap. It was found by reading.
Records that earlier releases wrote keep their bytes, so a read of one is not checked, though an audit finds the damage.
