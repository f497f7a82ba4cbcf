# Restarting etcd members safely

**Problem.** Raft assumes that a member remembers what it acknowledged. Say a write is on A and B, C
lags, and B returns with an old disk: B and C can elect a leader that lacks the write. Nothing on B's
disk shows that it is old, since any marker is restored with it.

With a live quorum the cure is etcd's own: remove the member and add it back as a learner. On four
network namespaces with a small store, that took 0.5 to 0.6 s from `kill -9` to voter. etcd's strict
reconfiguration check refuses an add until the members have been connected for 5 s, so it is off.

The hard case is no quorum. These options were reasoned through; only the last was built.

| option | verdict |
|---|---|
| Start on whatever is on disk. | The hazard itself. |
| Start once any two disks agree. | An old disk and a lagging one can agree. |
| Wait for all three, then `--force-new-cluster` on the furthest log. | It drops entries past the disk's commit index, and a follower's disk can hold an acknowledged write without knowing that it is committed. It is safe only after marking the whole log as committed, as below. |
| Wait for all three, then start them all. | The two behind can still elect each other. |
| Wait for all three, start those with the furthest log and at most one other. | Chosen. Every quorum then includes a furthest log, which refuses its vote to a shorter one. |

The comparison needs each log's last term and index while etcd is stopped. etcd 3.4 serves clients
only once it has joined a quorum, so the guard reads the write-ahead log itself. It checks the
checksums, because a torn last entry would make a log look longer than etcd will find it.

`tests/store_test.py` tries old, empty and full disks on real etcd, including an old disk whose
identity has since been removed.
As a control, the old-disk case was run with `--trust-disk` on the two stale members: they formed a
quorum, and the acknowledged query was gone.

The first version lifted the space alarm only if etcd's `dbSizeInUse` showed room. Once the test filled
the quota with live data, 6 runs in 8 stayed stuck after the data was deleted: that figure goes stale
while the alarm blocks writes. The guard now defragments after any change, and goes by the file's size.

## One host gone for good

By that rule alone, a lost host and then a restart of a second stopped the store until an operator stepped in.
Only the last option was built.

| option | verdict |
|---|---|
| Five members | It takes five hosts, and does nothing for a deployment of three. Two members could also rejoin at once, and shrink the quorum. |
| The writers' highest acknowledged revisions as witnesses | Planners share hosts with etcd, so the only witness of a write can be lost with the disk that held it. |
| Trust the member that never stopped | It cannot know that the other two did not commit without it, just before they failed. |
| Remove the lost member while the others have a quorum | Chosen. Two of two is no harder to keep than two of three with one dead. Each write is then on both disks, so those two can compare alone. |

The guards must know that the pair is the latest membership, though one disk may be old. They read it from the furthest log:
any later change needed both members, so the good disk shows it. A disk that its own guard wiped has lost that evidence,
so it is marked, and the pair then waits for the third.

If the partner's disk is empty or has an earlier identity, the good disk has no quorum. Its guard marks the whole log as
committed, starts it alone on a port that no node knows, and adds the partner as a voter. So nothing is acknowledged on one disk.

What remains:

- A second failure before the removal still needs the lost host or an operator. The last write may be on that host alone.
  [Waiting is the only safe course](bugs/two-store-failures.md).
- A member that was silent for 15 s must copy the store again. One whose guard has ended had to anyway, and is removed at once.

## When to stop a member

The guard used to stop a member after 4 s without a quorum, and tried the other disks in turn. Under load that stopped members
that had only just started, again and again. It now counts: a member stops when too few voters run to form a quorum and a
comparison can follow. The log says which identities can vote, so none is tried blindly. Time matters only as a last resort, after 64 s.

## Details as built in c54366f8

### What a guard does

A member with an old disk could form a quorum with one that lags, and lose writes. So a guard never just starts on the disk that it finds.

| it finds | it does |
|---|---|
| The others have a quorum. | Wipes its disk, and copies the store from them. |
| Too few members run. | Compares logs with the other guards. The furthest [start first](etcd-disks.md). |
| Enough run, but they are slow. | Waits. If another guard is waiting too, it starts over after 256 election timeouts. |
| Another member has a later store: one that was restored, started alone or begun on three empty disks. | Stops if it serves, moves its data to `etcd-N/replaced`, and copies that store. |
| Its disk cannot be read, or its `cluster-id` file is missing or another cluster's. | Ends with an error, and changes nothing. |
| Less than 192 MB is free. | Waits for space. The others go on, unless this disk is ahead of both. |
| etcd fails to start on its disk. | Lets the other two start, and copies the store from them, unless this disk is ahead of both. |
| The data takes 90% of the quota. | Has results wait until the planners have deleted enough to bring it under 80%. Only those that complete the oldest windows are still taken. Queries can be removed, but not added or changed. |
| The file is 1 GiB past the quota, where etcd refuses all writes. | Compacts and defragments, and lifts the alarm if that makes room. If the member was sent a copy of the store meanwhile, it starts over. |
| Its member uses half the quota, and twice as much as the others, as a stalled `backup` makes it do. Or it is the only member, uses half the quota, and a `backup` has not read for 10 s. | Starts over. If that `backup` goes on, it begins again at the next member, or fails if there is none. |

Stores are ordered by the clocks of the hosts that made them. Of two that 0.5.0 or an earlier release restored and began anew, the one with two disks counts as the later.
`replaced` holds only the last data that was moved there, and you may delete it.

## Details as built in 0.8.0

### Lost members, space and restores

| fault | the store |
|---|---|
| The link between two members breaks. | Goes on. The third member becomes the leader, so all three keep their votes. |
| The leader's links become slow, with round trips of over half the election timeout. | Goes on. Another member leads within seconds, if the links between the other two are four times as quick. |

Two members can restart without a third once the leader has logged `member N is lost`. That takes a second or two if its guard ended. It takes about a minute if the member
hangs, or if neither of the others can reach it. A host that returns, or a new one under the same name, rejoins by itself.

If a member does not come up, read its guard's log. It waits while its disk is read-only, or has less than 192 MB free. It ends with an error, and changes nothing, if the disk cannot be read or belongs to another cluster or user.
It does the same if you have reordered the cluster file's etcd entries, because a member's folder `etcd-N` is named by its place among them. Put the entries back, or rename the folders as the errors say.

The leading planner deletes results once they are older than `[store] retention` and are in the [history](../docs/operations/history.md). Results never take more than 2 GiB, or a quarter of
[`store_quota_bytes`](../docs/operations/deployment.md#the-cluster-file), except while the alerts or the archive are catching up with them. If one of those stands still for a minute then, it skips the oldest windows. Those that the alerts skip are still archived.
The rows that [`earlier`](../docs/reference/language.md#the-past) keeps share another quarter of the quota. So the store levels off by itself, and `status` says if something cannot be deleted.

At 1 GiB past the quota, the store takes no write at all. The guards then free what they can, and drop all the rows that `earlier` has stored if that is not enough.
If it is still full, as after you have lowered the quota, they restart etcd with room for another GiB, so that results can be deleted and queries removed.

You can restore a local cluster into an empty `--dir`, where it takes its old ports. `restore` needs the store's size plus 192 MB free for each member that it replaces, and 192 MB more.
A local one also needs room for the history. It checks that before it stops anything.
It keeps your edits of the cluster file, except that a switch gets its earlier entry back if it has since given an interface, a capture or an address to another, or taken one.

Check the host's clock before you restore, because the time of the restore decides which store is newer. A host that returns later needs nothing special: its guard sees that its data is older, and copies the restored store.

If the other two start first, they serve the old store until the restored member replaces it. But if they acknowledge a change of a query, drain, node or token meanwhile, the restored member ends with an error, and they go on.
It may also do so if its host has rebooted since the restore, as it cannot then tell which came first.
To drop that change, repeat the three steps. To keep it and call the restore off, delete the restored member's `etcd-N/data`. This protection needs all three guards at [level](../docs/operations/upgrading.md) 2.

`--trust-disk` and `--start-alone` both begin a new store, so a lost host that returns after all moves its data to `replaced`.

### After a restore

An alert that began after the backup and was still open gets an `end` with the reason `restored`, unless every planner has lost its `--dir` too. If the backup has an earlier alert open for its key, that one ends instead. If their labels differ, both end.

Live results return within seconds, however old the backup is, if over half of the switches are up. Clients get the missed windows one query after another. The same holds after a long stop.

- In a deployment, a running switch that joined or moved since then joins again by itself. It [needs `node add`](../docs/operations/members.md#moving-a-switch) if it was renamed, traded addresses with another, or moved from a host that is gone. So does one that moved and has been restarted during the restore.
- A switch that moved since then is not counted at its old address, and `status` says so. Results name it as missing until it has joined again, or `node add` gives it that address or another. This holds unless every planner and stream node has lost its `--dir` too.
- A moved switch takes its name back even from a process on its old host, as each planner remembers where it was.
- A process that has seen its switch move to another host keeps a note of that in its `--dir`, and ends with an error rather than count again.
- A node that had been removed before the backup needs `node add` again, and a local `restore` names each such switch. Only a switch that was added since, and keeps running throughout the restore, returns by itself.
