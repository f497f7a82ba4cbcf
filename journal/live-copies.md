# One check for copies on live interfaces

**The problem.** Model testers got exact double counts from a doubled mirror, from transit past a cut mirror, and from a core port with under a twentieth of a switch's packets. Each window was judged by itself, only between switches, and without IPv6 datagrams.

## The check

A switch samples the 256 packets of a window whose secret hashes are lowest, and reports them by port. `CopyPoll` compares samples, and `CopyEvidence` keeps a score for each port and entry. The switch runs both on its own ports, and stream nodes run them on switches.

A window adds the higher of two gains to the score, and 20 is a finding.

- **Copies, less four for each sign of chance.** If chance makes two packets equal, they are at one node at least as often as at two. So each collision is a coin's toss at best, and a score of 20 comes about once in a million tries. Copies count up to four times as their share of the port grows, so six packets that all pass twice are found at once. Twins are ignored if the delays are steady, or once the port has been found.
- **Packets seen twice, less four for each that was not.** By chance, at most 37% of a port's packets have exactly one equal at the entry. Nearly all of a core port's do, whatever flood passes beside it.

A share of 1/128 of a port's packets is tolerated between nodes, and 1/32 at one port, so that a few forged packets degrade nothing.
A finding holds through windows whose samples have no copy, until six are overdue at the known share, or the port has no packets. Each sample tells up to which hash it is complete, so a flood that thins it ends nothing.

| option | why not |
|---|---|
| Add up the old rule's votes for each switch | A hundredth of a switch is too near the share of forged and rerouted packets. It is all of its own port. |
| Count twins only against their own flow | A flood from a pool of sources has its twins and its matches in different flows. |
| A sample for each port | The entry's sample limits the matches, so it would add only bytes. |
| Refuse a switch whose ports are not declared | It is no fix for a wrong declaration, and breaks every first start. |
| Use it for captures too | Their check reads the whole file first, and finds rewritten and late copies, which this one cannot. They are still two checks. |

## Measured

`RecountsInTraffic` has both cases. A port with 1% of a switch's packets, through a queue and beside retransmissions, was found in 2 to 6 windows in 12 runs, over IPv4 and IPv6, whole or cut. A busier entry takes longer in proportion.
An hour of relays, retransmissions and floods of equal packets had no marked window, with the test's seed and with 24 other runs' seeds.

This is the CPU time of the whole switch for each frame, less its idle time. The frames were SYNs on a veth pair at about 250,000 a second, with one query. Both programs ran side by side on a busy machine, three times.

| ns a frame | 0.8.0 | now |
|---|---|---|
| plain mirror | 151, 170, 164 | 153, 172, 180 |
| ERSPAN, with the watches for repeats and silence | 252, 236, 243 | 284, 273, 284 |
| doubled mirror, with the filter on | 161, 160, 179 | 357, 349, 366 |

A report's sample is 2 kB, where it was 1 kB. A stream node holds about 8 kB for each live switch and sampled span, and its cost with hundreds of live switches was not measured.
The marks have a new form, so switches are not compared with each other until the cluster is at level 4.

## Still open

- A share under the tolerated one is missed, and a small share counts twice until the evidence has added up (`KnownBugTransitOfAHundredthOfAPortsPacketsIsFoundAtOnce`, `KnownBugCopiesOfAHundredthOfAPortsPacketsAreFound`).
- Copies with other addresses, identifications or sequence numbers are missed (`KnownBugCopiesWithNewIdentificationsAreFound`), and so are more than four of each.
- A stream node that restarts begins its scores anew.
