# One switch's key opens the whole cluster (open)

**Found by** a model that read the code. All nodes hold `node-key.pem`, whose certificate names every host.

**What the key allows,** to someone who can reach the ports:

| at | it can |
|---|---|
| etcd's client port | Read, change and delete all queries, plans, results and alerts, read the secret that switches hash with, and remove members. |
| etcd's peer port, or a guard's | Pose as a member. At a guard's address it can claim a later store, which the others then stop for. |
| a stream node or planner | Pose as any node, and so give false counts for any switch. They come out as `exact`. |
| a switch | Read its counts, and set its pins. |
| a planner's address | Pose as the API, and so collect clients' tokens. |

It signs no certificate, and is no API token. There is no revocation: a stolen key takes a new authority on every host.

**Why it is still open.** Switches never need etcd, so they could do with a lesser key. But etcd takes any certificate of its authority, so that means a second authority,
or etcd's own users and roles. False counts need more: a key for each node, and a check of each connection's name against it.
Both change the credentials on every host, and need a stage in which old and new nodes trust each other. That could not be tested in the time.

**Meanwhile,** a firewall that keeps switches' hosts from etcd's three ports closes the first two rows.

**Test.** `test_the_key_that_a_switch_holds_cannot_write_to_the_store` in tests/status_test.py, expected to fail.
