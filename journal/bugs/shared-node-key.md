# One switch's key opened the whole cluster

**Found by** a model that read the code. All nodes held `node-key.pem`, whose certificate names every host.

**What a switch's key allowed,** to someone who could reach the ports:

| at | it could | now |
|---|---|---|
| etcd's client port | Read, change and delete all queries, plans, results and alerts, and remove members. | Refused. |
| etcd's peer port, or a guard's | Pose as a member. At a guard's address it could claim a later store, which the others then stop for. | Refused. |
| a stream node or planner | Pose as any node. | Only as a switch. |
| a switch | Read its counts, and set its pins. | Refused. |
| a planner's address | Pose as the API, and so collect clients' tokens. | Refused. |

**Cause.** There was one certificate, and etcd takes any client certificate of its authority.

**Fix.** `certs` and `init` also write `for-switches/`, which takes the place of the whole folder on a host that runs only switches. Its certificate names no host,
and its extended key usage is neither a TLS client's nor a server's. So etcd, the guards and API clients refuse it with no change of theirs. Only the transport between nodes takes it,
for a peer that is a switch, and only for the six messages that switches send. The files have the usual names, so old folders work as before.

**A wrong guess:** that this needed a second authority or etcd's own users, and a stage in which old and new nodes trust each other.

**Tests.** `test_the_key_that_a_switch_holds_cannot_write_to_the_store` in tests/status_test.py, which was expected to fail with the shared key,
and `TransportTest.ASwitchsKey...`. The fault tests' switches run with the lesser key.

**Left open in 0.6.0, and closed since.** All switches shared the lesser key, so one switch's host could answer as another, and a stolen key took a new authority on every host.
Each switch now has [a key of its own](../switch-keys.md), which can be revoked. `TransportTest.ASwitchCannotAnswerAsAnother` was the expected failure.

**Cost.** None at run time. An existing deployment gains only once its operator has run `certs` and replaced the folder on those hosts.
