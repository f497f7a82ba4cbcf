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
