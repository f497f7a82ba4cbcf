# A mirror that was sent out of the interface gave empty exact results

**It showed** with `tc mirred egress mirror` into the link that the switch read: 0 of 1,000 packets, `exact`, with no warning.

**Cause.** Those frames are outgoing, and a switch counts only incoming ones.

| option | verdict |
|---|---|
| Count outgoing frames too. | A router's packets would count at both of their ports, and the host's own traffic would count. |
| Compare the link's counters of sent and received frames. | A host that uploads over the link would be degraded. |
| Count the outgoing frames whose source address is not the link's, with a filtered socket. | Chosen. A window is degraded if there are eight of them for each incoming frame, and the log gives the remedy. |

A port of a bridge or bond sends such frames by design, and is not checked. Nor is a link without Ethernet addresses.
