# A key for each switch

**Problem.** In 0.6.0 all switches held one lesser key. Any of 200 hosts at 40 sites could answer as any switch, or move it to its own address, and the
results stayed `exact`. A stolen key could be ended only by a new authority on every host. See [the bug](bugs/shared-node-key.md).

**Decision.** `certs` issues each switch a certificate with its name in the subject. The transport compares that name with the plan's name for the id that
the peer has, on connections that it dials and on those that it accepts, and again when the plan gives the id a name. A request to join must be under the key's name.

## Who makes the key

| option | for | against |
|---|---|---|
| **`certs` issues it** (chosen) | No state on the switch. The name is proved from the first connection. | One more command for a new switch. Whoever copies all of `for-switches/` to a tap gives it every key. |
| The switch makes its own, and the store pins it at first use | 0.6.0's steps stay as they are. | The shared key stays, as a ticket to claim any name that is not yet pinned. A switch that loses its disk is locked out. |
| A key for each host | Fewer files. | The plan names switches, not hosts, and behind NAT a host's name proves nothing. |

A switch with no file of its own uses the cluster's key, if its host has that. Such a host can act as any node anyway. It prefers its own file, so that
a revocation works on it too. 0.6.0's shared key is refused, or it would still open every name.

The name is in the subject's `name` attribute, because a common name holds only 64 characters, and a switch's name up to 255 bytes.

## Revoking

| option | against |
|---|---|
| A list of revoked certificates | It needs every serial that was ever issued, and each renewal adds one. A file of them must be copied to every host. |
| "Refuse what was issued before time T" | It compares the clocks of two hosts. A key from a host whose clock was ahead would survive. |
| A field in the plan's members | It changes the stored layout of plans, and would wait for a planner and a window boundary. |
| **The store names the one good key** (chosen) | A renewal must keep the key, and only `node revoke` can replace it. |

Planners and stream nodes read `revoked/` once a second. A watch would be quicker, but costs each node another connection to etcd, and 67 small reads a second are
nothing beside the commits. A node that starts ignores switches' keys until its first read, so a restart opens no gap. Switches need no list, as they take no call from a switch.

## What reading the code turned up

A switch calls as an observer until it has its id, and an observer picks its own number. Roles index their tables by the sender's number, without its role.
So checking the key against switch ids alone would have left a way round: send a `Report` as the observer whose number is the victim's id. An observer with a
switch's key may now only ask for plans, and to join.

## Limits

- A stolen key can misreport its own switch's packets until it is revoked.
- A restore undid the revocations since its backup. [Nodes now put them back](bugs/namesake-review.md), unless all of them have lost their disks too.
- The key of stream nodes, planners and etcd is still one key. [A change of authority](bugs/shared-key-cannot-be-ended.md) ends it.

**Tests.** `TransportTest.ASwitchCannotAnswerAsAnother` and the three after it, `CredentialsTest`, and tests/keys_test.py.

## Details as built in 0.8.0

### Renewals, revocations and the limits of a connection

`certs` keeps the tokens, the earlier hosts and each switch's key. To drop hosts, delete `node.pem` first, and give `--cluster`. The authority lasts ten years, and when `certs` says that it has extended it, copy `ca.pem` too.

- Once a switch has had a key revoked, only `node revoke` can make it a new one.
- Planners and stream nodes keep a copy of the revocations in their `--dir`, and put them back after a [restore](../docs/operations/store.md#backup-and-restore).

In a change of authority, every switch in `for-switches/` gets a new key too.
A switch that shares its `host` process with other nodes misses a few windows when that restarts.
A planner's host also holds `read.token` and `write.token`. To replace those too, delete them from `new/` before you run `certs`. Each planner takes the new ones in step 3.

A message between nodes is at most 64 MiB.
A node queues up to 16 MiB for one peer and 128 MiB for all. Beyond that, messages are dropped and sent again.
One switch's key may hold 16 connections to a node, and its messages other than reports may have 1 MiB. Past either limit, the node drops the connection and logs why.
The port of a switch, stream node or planner has the same limit on [unfinished TLS handshakes](../docs/reference/api.md#limits) as the API.
