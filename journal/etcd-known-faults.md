# What etcd 3.4.23's known faults do to this store

**The problem.** The product ships Debian 12's etcd, 3.4.23, and the 3.4 line had twenty more releases. The code was read against their list of fixes, and against the threads of etcd's issues 17780, 17529, 20418 and 20271.
Shipping a later etcd would be the plain cure, but the guard reads and rewrites etcd's own files, Debian 12 has no later one, and operators may use the one on their path. So the product guards itself.

## A revision's number is given out again (17864): applied, and reproduced

If the newest revision only deleted keys and is compacted, nothing in the file names it until the compaction ends. A crash then, or a copy of the file, has an earlier revision.
With 500 puts, one deletion, a compaction and a kill 0 to 11 ms later, revision 7 came back as 1 in 8 of 12 tries. With the compaction one revision earlier, it did so in 0 of 12.

Nodes would have taken that for a restore. Worse, a reader's position would have skipped the results that got the numbers again, and members could disagree.
The guard of a full store compacted the newest revision, and so did the janitor once nothing had been written for three sweeps.

**Now** no compaction takes the newest revision (`CompactionRequest`). The cost is that a store which refuses all writes cannot free its very last deletion. A spare key, deleted to make one more revision, would work only once, so it was not built.

## A watch skips events after a compaction (17610): applied, and reproduced

A member queues 128 messages for a stream. If the queue is full when the stream's next revision is found to be compacted, the notice is dropped and the stream goes on from the present.
The first seven tries got the notice, as the reader emptied several places of the queue at once. With a small receive buffer, large values and a reader that paused 0.4 s after each, 3 of 6 tries lost over 60 of 200 events in silence, after 135 to 137 had come.

A planner that was paused for 15 s could so have missed results, for its watchers, alerts and webhooks.

| option | verdict |
|---|---|
| Watch all keys, so that revisions are consecutive | Every stream node would get every result. |
| Distrust a stream after a pause | The stream may be slow while the node is not, and the guard compacts with no delay. |
| Reopen each stream after 128 messages | Exact, as no gap can come earlier. But a new watch is caught up only every 100 ms. |
| **The same, but a check renews the 128** | Chosen. Every 32 messages, the node reads one key at the stream's revision, at the same member. |

If that read succeeds, no gap has opened yet, and one that opens later lies behind a full queue of messages that have not come. If it fails, the stream runs out and is reopened, and a new stream is told of a compaction. No put waits for a check.

## A read gives an old state after a pause (21423, 21385): applied; not reproduced

etcd's own developers needed days of simulation to see it, so the test uses a scripted member.
An answer with a lower revision was taken for a new store: the node started again from nothing. An answer that was older than the node's watch went unnoticed, and could move a reader's position back.

**Now** such an answer fails as unavailable, unless an empty write, which goes through the log, shows a lower revision too. Watched puts count as seen. `backup` used a read to prove that its member had every write, and now uses that empty write.
Changes and results were safe already, as their commits are conditional, and an old read makes the janitor delete less.

That left a planner that had seen nothing newer. A client that had just come from another planner could get a list that was a moment old, or 400 for its stream's id.
**So each read that begins an answer to a client goes through the log** (`Txn::for_client`): those of the latest plan, the open alerts, the cursors and a stream's marks.
etcd logs a transaction that has a write in either branch, so one deletion of nothing is enough. It makes no revision, and a full store takes it. The reads that follow cannot be older, by the check above.

| option | verdict |
|---|---|
| Send every read through the log | A sync on three disks for each read of every stream node, and long scans would hold up commits. |
| An empty write before each request | A second round trip, which counts where the members are far apart. |
| Distrust reads only after a change of Raft's term | The member that gives the old answer may not know of the new term. |
| Have clients send the revision that they have seen | Programs of earlier releases, and `curl`, send none. |
| **Put the client's own read in the log** | Chosen. It waits for a sync in place of a heartbeat. Reads of the plan and lists of alerts are shared among those who ask at once. |

`AClientsReadIsNeverOlderThanAnotherNodesWrite` has a scripted member that is behind in all but logged transactions.

## Defragmenting while a snapshot arrives (20659): applied; not reproduced

"Snapshot" here is the leader's file, sent to a member that lags by over 5,000 entries, and not a backup, which only makes a defragmentation wait. The member can put its old file back over the new one.
The guard defragments only when the store is far past its quota, but failed writes still fill the log then.

It cannot be prevented from outside: any member may fall behind, and etcd serves no client while it is cut off from its peers. A copy from the others is as large as their files, so it is no way to defragment.
**Now** the guard reads the member's count of snapshots before and after. If one came, or it cannot tell, the member starts over, and copies the store from the others as after any stop.

## Those that do not apply

| fix | why not |
|---|---|
| Repeated or old events, and old progress notices (15275, 15520, 20291) | A watch drops all that is not past its own revision. |
| Progress notices on request (15697, 17567) | Only timed ones are used. |
| A delete event is missed at the compacted revision (19251) | Watches leave deletes out. |
| A learner that never started is promoted (15097) | `PromoteSelf` waits for its name. |
| A crash or a stray file when defragmenting fails (18843, 18855) | The guard starts the member over. |
| Leases, authentication, the proxy and the Go client | None is used. |

**Tests.** `FaultyEtcdTest` scripts the last three faults. `EtcdStoreTest.TheNewestRevisionIsCompactedOnlyOnceThereIsANewer`, `TheSpaceAlarmLiftsOnceThereIsRoom` and `AMemberCountsTheCopiesThatItIsSent` use real members.
