# A leader that was elected while its large packets were lost never gave way

**Found by** CI: `test_a_leader_whose_large_packets_are_lost_gives_way` timed out. With ten copies at once on four cores, it failed in 20 of 100 runs, and in none of 100 after the fix.

**How it was traced.** In those runs the followers accepted no client, though each had served a read a moment before. A dump of their stacks showed processes that had never served. etcd's own log then showed three faults, each leading to the next.

1. **The guard read 64 MB for a log of three entries.** etcd allots a segment at once, and the guard read all of it into a growing string, several times for a new store. That took 2.5 s on busy cores, in which it answered nobody.
2. **A founder's first etcd served clients.** The guard runs it only to have a log written, and then kills it. It had the member's ports, and meanwhile joined the quorum. So a new store could look whole, to `up` as to any test, and then lose two members at once.
3. **The leader was elected again, and was never paused.** It had the longest log, and votes are small. [The rule](leader-loses-large-packets.md) asked for a read that succeeds while a write fails. But Raft serves no read until the leader has committed in its own term. Any election during the fault could end so, even the one that a pause brings about.

**Fix.** The guard reads a segment only as far as its records go. A founder's first etcd takes clients on a spare port.
A leader is also paused after two trial writes in a row have failed with nothing committed, which takes about 3 s. That number doubles with each such pause until it commits, so that a long copy to its only follower can finish.

| option | why not |
|---|---|
| Pause only in a term that has served no read | etcd 3.4's status gives the term of the last applied entry, so the new term does not show. |
| Pause after the first failure | A second's stall of all disks would cost an election. |
| Ask the other guards whether they could elect | Their answers may be lost on the same link. |

**A wrong guess** was that the pause was too short for the others to elect. Many runs that failed had no pause at all.

**Tests.** `StallsTest`, `LoneEtcdTest`, and `test_a_leader_that_was_elected_while_its_large_packets_were_lost_gives_way`, which forces the election and failed in 8 of 8 runs before.
