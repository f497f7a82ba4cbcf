# A second process with a switch's name pushed it out (fixed)

**Found by** a model that used the system. A new tap got a copy of another's cluster file, with its own address and packets but the old name. From the next boundary,
5 of 5 results were `exact` without the packets of the real switch, which still ran. `status` exited with 0.

**Cause.** A switch that enrolled under a member's name from another address was taken to have moved. [Keys](../switch-keys.md) do not cure that, as they get copied with the file.

**A second way,** found while looking for the same fault in stream nodes. Start a switch on the wrong host with its file unchanged. It listens on every interface, so it starts, and takes
the member's id with no change of plan. Nobody calls it. But while no planner answers, it calls the stream nodes for plans, and their questions then went down that connection.
On 0.6.0, with the real switch down, 3 of 3 results were `exact` with the copy's packets. A stream node could be started twice in the same way. Its results are fenced by the commit,
but the two would share one id's connections and spend its budget twice.

**Fix.** One rule: a node is the process that answers at its address.

- A name moves only from an address at which it no longer answers. A planner and up to four stream nodes call there. The change carries the addresses that they found vacated,
  and is refused if the plan by then has the name elsewhere. That settles two newcomers that ask at once.
- A switch takes another's address, in a rename, only if it is found there. That used to be the switch's own word.
- A switch speaks under its id only once a member has called it at its address, and a connection that it opens does not displace one that was made to that address.
- Each switch, stream node and planner calls its own address when it starts, and every 5 s. It stops if the call is answered and its own listener accepted nothing.
  A first version called only before it began to listen, which missed a copy that had started while the real node was down.

| option | why not |
|---|---|
| The newcomer calls the holder, as a stream node does | Switches need not reach each other, and the planners would have only its word. |
| Only the planner calls | One that is cut off from a site would give away a switch that the stream nodes still hear. |
| Use the results' list of missing switches | It leaves out drained switches, and is a window or two old. |
| The refused newcomer keeps asking | It would take the name at the real switch's next restart, weeks later. |
| The refused newcomer exits | `host` starts it again, with the same effect. |
| Every move needs `node add` | It breaks the replacing of a dead host, which 0.6.0's manual promises. |

A call that is taken and not answered means neither yes nor no. Counting it as gone would let a pause cost a switch its name. Counting it as there would turn away, for good, a switch that
trades addresses with one that is still reading its capture. So the newcomer just asks again.

**Limits.** A switch that none of those nodes can reach cannot be told from a dead one. It counted as dead until [a review](namesake-review.md), which also lists what is still open.

**Tests.** tests/keys_test.py; `MembershipTest.ANameIsNotTakenWhileItMayStillAnswer` and the three after it; `TransportTest.ANodeSpeaksUnderItsIdOnlyOnceAMemberHasCalledIt` and the next.
