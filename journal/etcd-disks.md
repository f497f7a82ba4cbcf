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
| Wait for all three, then `--force-new-cluster` on the furthest log. | It drops entries past the disk's commit index, and a follower's disk can hold an acknowledged write without knowing that it is committed. It is kept only as an operator's last resort. |
| Wait for all three, then start them all. | The two behind can still elect each other. |
| Wait for all three, start those with the furthest log and at most one other. | Chosen. Every quorum then includes a furthest log, which refuses its vote to a shorter one. |

The comparison needs each log's last term and index while etcd is stopped. etcd 3.4 serves clients
only once it has joined a quorum, so the guard reads the write-ahead log itself. It checks the
checksums, because a torn last entry would make a log look longer than etcd will find it.

The rule costs availability: after a loss of quorum all three hosts must return. It also limits the
store to three members. With five, two could rejoin at once and shrink the quorum under the rule's
assumption, which would need a lock that a dead member could hold for good.

`tests/store_test.py` tries old, empty and full disks on real etcd, including an old disk whose
identity has since been removed.
As a control, the old-disk case was run with `--trust-disk` on the two stale members: they formed a
quorum, and the acknowledged query was gone.

The first version lifted the space alarm only if etcd's `dbSizeInUse` showed room. Once the test filled
the quota with live data, 6 runs in 8 stayed stuck after the data was deleted: that figure goes stale
while the alarm blocks writes. The guard now defragments after any change, and goes by the file's size.

## A store that is only slow

`store_test.py` stops two members' processes for 10 s while the third guard waits to compare disks, and
requires the same two processes to serve afterwards. Writing it showed a gap in the guard: a member that
had been slow for over 4 s was stopped the first time that it said "no leader", which any election after
the slow spell would cause. That was found by reading, not by a failure. The member now has to be without
a leader for the whole 4 s.
