# A restored member dropped a change that was acknowledged after the restore

**Found by** reasoning, as the cost of [an earlier fix](restore-undone.md). The independent model tester `deployment` showed it (`restore_drops_acknowledged`).

**How it showed.** Member 0 was restored, but the other two started first, and acknowledged a query. The query vanished when member 0 started.

**Cause.** A restored disk superseded the others whatever they had done since.

**Fix.** Each guard knows when its store last took a change. It reads the key that every change writes once a second, and when etcd has stopped it looks for a later value in the log.
It tells the others that time as an age, so their clocks need not agree. A restored guard that hears of a change after its restore marks its disk, and ends with an error that gives both ways on.
The others stop before they give up their data, so no change can come between the check and the copy.

| option | verdict |
|---|---|
| `restore` marks the other disks | They are on other hosts, where nothing runs then. |
| Refuse if the others have served at all | Hosts that start together would often fail a restore that was done as the manual says. |
| Use the times in the log of changes | They cannot be read from a stopped member, and a cluster's time that has leapt ahead is one reason to restore. |

A second restore also used to put the first one's data in `replaced`, over the data that was there before either. One that never served is now deleted.

**What stays.** The results that the pair stored meanwhile are computed again, as all since the backup are.
A restore onto an empty disk, with a clock from before the store's founding, still outranks nothing. The old store then goes on, and loses nothing.

**Tests.** `BackupTest.test_a_restore_drops_no_later_change_and_can_be_called_off` and the next, in which only etcd's log shows the change.
