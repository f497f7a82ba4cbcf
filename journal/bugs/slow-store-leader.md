# A leader of etcd behind slow links kept the lead

**Found by** a model tester, who delayed all connections to the leader by 0.4 s each way. `query add` then took a minute, and alerts fell 22 s behind.

**Cause.** Heartbeats still arrived, and the guard acted only on a leader that committed nothing.

**Fix.** Each guard times a request that a member answers by itself. If both other guards find the leader slow and each other four times as quick, its own guard pauses it for an election. The tester's `query add` now takes under a second.

| option | why not |
|---|---|
| Time the quorum probes that guards already make | Every such read passes the leader, so all three members look equally slow. |
| Hand the leadership over | etcd gives that up after one election timeout unless the other's log is whole, and drops proposals meanwhile. Not tried. |
| Let the leader's guard decide alone | It cannot tell whether the others are nearer to each other. With all links slow, the lead would go round. |

**A wrong guess.** The first form acted only in a guard's rounds with a quorum. Behind these links its own probe took 1.2 s against a patience of 1 s, so it never had one.

**Tests.** `test_a_leader_behind_slow_links_gives_way` fails without the fix, and passed 20 times of 20 beside load.

**Left as it is.** A command still drops each attempt after 2 s, so a store whose links are all that slow makes changes take long.
