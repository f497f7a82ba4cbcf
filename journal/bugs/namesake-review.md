# Five ways round the rules for names and keys (fixed)

**Found by** a model that had not written [the keys](../switch-keys.md) or [the rule for namesakes](same-name-evicts-switch.md), and used them as an operator would.
Each was reproduced on a deployment of two switches, in which the namesake's capture has twice the real switch's packets.

| what happened | seen |
|---|---|
| A switch was cut off, and a namesake started. It took the name, as a call that timed out counted as a dead switch. | 3 of 3 results `exact` without the real switch |
| A namesake had been turned away, which only its own process knew. At the next restart of both, it came up first and took the name. | 3 of 3 |
| A key was revoked, and the store restored from an earlier backup. The revoked switch was counted again. | 6 of 6 |
| A switch's file went from `127.0.0.1:7407` to `localhost:7407`. The planner called the old address, reached the newcomer itself, and turned it away. So did a move to any other address of the same host. | Missing until `node add` |

A fifth came from reading, and has a test: a dial that was under way when a plan moved its node was kept, so a stream node went on asking the old address.

## Names

Silence is no proof. An address is vacant only if something says so: the host refuses the call, or what answers is not a switch that claims that address.
A timeout, a failed lookup and a failed handshake, as with an expired certificate, all leave the member in place. The price is that a dead host's replacement needs `node add`.
Results name the switch as missing until then, and the newcomer's log gives the command.
A first version also turned the newcomer away when a call was dropped. Killing a paused switch drops one, so its successor never got in. It now asks again.

A refusal is now recorded in the store, as `contested/<name>`, and only a request moves such a name.

| option | why not |
|---|---|
| Let the newcomer wait while the member is unreachable | A host that boots refuses calls for some seconds before its switch listens, and the newcomer would take the name then. |
| Record each refused address | A stolen key could fill the store with them. One record for each name is bounded by the members. |
| Record it in the plan, as a removed member | Much code takes a name's last id for its current one. |
| Tell the newcomer from the holder by its process | The address that a process claims is enough, and also covers a third process that has no seat. |

## Revocations

Planners and stream nodes keep the revocations in a file, and put back any that the store lacks. A record has a serial, which is the time or one more than the last, whichever is higher.
A plain count would let a node that was away overwrite a revocation made after the restore.

| option | why not |
|---|---|
| Keep them in memory | A restore often follows a stop of everything. |
| `restore` copies them from the disk that it replaces | That disk is often what was lost. |
| A new key's certificate outranks the older ones | The stolen key is good until the new one calls, and for ever if there is none. |

## Moves by request

The rules above left one way in. A namesake that first started while the member's process was stopped, on a host that was up, took the name. That was the manual's move, step for step,
and results were then `exact` without the member. So now only a request gives a member switch another address. That rule replaces the `contested` records and the planner's refusal message.

| option | why not |
|---|---|
| Call it a move, and say so in the manual | A slip in a copied file would still give a silent undercount. |
| Degrade results when the former member returns | The windows before its return stay wrong, and any old host that boots could degrade every result. |
| Give the name back to the former member | After a real move, that is the same undercount the other way round. |

The price is one command for each move, and two switches trade addresses only in one API request. A switch whose move was undone by a restore still returns by itself, as a request had moved it.
Any holder of the key can claim that, so the earlier address must still be found vacant.

Tests of moves by the file now move by request, or return after a restore, with the same expectations. A dead switch now keeps its name, so that one test checks the opposite.

## What held

- A switch's key was refused by etcd's client and peer ports and by the guard, got 401 from the API, and loaded for no other switch, role or command.
- The upgrade from 0.6.0, by the changelog's steps, with switches before and after the other nodes.
- Names with spaces, quotes, `%`, a leading `-`, non-ASCII letters and 200 bytes.
- 15 restarts of a planner, a stream node and both switches, from 0 to 1.4 s apart, on two hosts: no node exited, and the next 12 results were exact.
- `node revoke` with the store down changes nothing, and with the planner down it holds.

## The tests that the first change replaced

| old | new | verdict |
|---|---|---|
| `ANodeWithAnAliasKnowsWhomMembersSeekAtItsAddress` | `ANodeSpeaksUnderItsIdOnlyOnceAMemberHasCalledIt`, `ASwitchReplacesAnotherOnlyIfItIsFoundAtThatAddress` | As strict. The first keeps the three callers: an observer, another cluster's node and a member. The second checks what the old one was for, that a rename needs proof of the address. |
| `KnownBugASwitchCannotAnswerAsAnother` | `ASwitchCannotAnswerAsAnother` | Stricter: it tries both directions, and has a control with the right key. It waits 100 turns and not 20,000, which is enough: with the check of the name taken out, it fails. |
| `MembershipTest`'s `Enroll` | It now answers the planner's calls. | As strict. No expectation changed. The tests of renames put the newcomer at the address, so they still reach the rule that they were written for. |
| The store check in tests/status_test.py | It uses a switch's own key. | As strict, with the same assertions. |
| `LoadTls` refusing the switches' key, in `TransportTest` | `CredentialsTest.ASwitchsKeyLoadsForNoOtherNode` | As strict. |

Nothing under tests/faults changed, and its switches still run without the cluster's key.

This change in turn moved the last step of `ANameIsNotTakenWhileItMayStillAnswer` to `ANameIsTakenOnceAnotherSwitchAnswersWhereItHung`, as a name that was refused once no longer moves by itself.
Another model read that and the change's other edits to tests, and found them as strict: the step keeps its assertion, and the sightings only changed their type.

**Tests.** tests/keys_test.py, `RevocationsTest`, `MembershipTest.ANameThatNoNodeCanReachIsMovedOnlyByRequest`, and `TransportTest.AFailedHandshakeDoesNotShowThatASwitchHasGone` and the next.
