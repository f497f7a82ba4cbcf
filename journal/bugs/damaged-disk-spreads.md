# One flipped bit on one etcd disk spreads to all three (partly open)

**Found by** an independent model tester (tester31).

**How it showed.** One bit flipped in the database file of the leading member, and the members were then restarted one at a time. Afterwards all three held the damaged value.
In a short result, `history` gave an `exact` count of 26 where 36 had been delivered, in 2 of 2 runs. In the stored queries, `query ls` and `query rm` failed while `status` exited with 0, in 2 of 3.

**Cause.** etcd has no checksum on values, and nothing compares the members. A member that restarts gives up its own copy and takes the leader's. Results under 400 bytes were stored plain, so they lacked the checksum that compression gives the others.

**Fix, for the wrong answer.** Every result is compressed. All releases read that form. `ResultLog.NoFlippedBitChangesASmallResultUnnoticed` flips each bit of a stored result, and failed before the fix.
The tester's script looks for the count in the stored bytes, so it cannot run on the new form. Another tester flipped a bit on a real disk and got an error, and 753 more flips each gave an error or the right answer. A stretch's count and a result's key still have no checksum. Short results that an earlier release stored stay without a checksum until they leave the store.

## Still open

The damage still spreads, and the record is then lost. No fix was tried, for lack of time, and there is no test, as it takes a real store that is over 10,000 entries old.
The guards could compare `HashKV` before a member gives up its data, and rebuild the odd one. etcd's own periodic check is no cure, as it stops all writes when one member differs.
