# All results stopped while etcd's leader lost its large packets

**Found by** an independent model tester (`leader_loses_large_packets`).

**How it showed.** The leader's packets over 1,450 bytes were dropped. No result came for the 45 s of the fault, and every member was `up`.

**Cause.** Raft's heartbeats are small and have their own connection, so the leader stayed. The guard judged a quorum by a read, which needs only heartbeats.

**Fix.** If the leader commits nothing for half a second, its guard tries an empty write, and a read while that waits. If only the read succeeds and still nothing is committed, the guard pauses etcd for four election timeouts, so the others elect.

| option | why not |
|---|---|
| Ask etcd to hand over | It waits until the successor has its whole log, which cannot happen. |
| Start the member over | It would lose its vote and copy the store over the bad link. A false alarm would cost far more than an election. |

**Cost.** Each guard asks its member twice a second, and an idle store logs an empty write once a second.

**Test.** `ThreeMembersTest.test_a_leader_whose_large_packets_are_lost_gives_way`.
