# The model behind scenarios

What the generator draws for each key of a [scenario](../docs/reference/scenarios.md), and where that departs from real traffic.
[traffic-generator.md](traffic-generator.md) has the reasons for its design.

## Benign traffic

The figures are `kestrel-calm.toml`'s. `src/traffic/statistics_test.cc` checks them on the packets.

| | |
|---|---|
| switches | Loads run from 0.3× to 2× the mean and do not change. |
| keys | 20 million destinations and 100 million sources, each with weight 1/(rank + 100). 15% of keys and packets are IPv6. A flow's source and destination are independent. |
| addresses | Each prefix gives 55% to 85% of its keys to one half, as far as they fit. A destination net (a /24, or an IPv6 /48) has 9 to 200 hosts. Sources fill half of each block of 4,096 addresses that they use. |
| flows | 25 packets a window on average. Half are one packet; the others have 2, 3, 5, 8 … 2,584, with a power law. Flows with more than one packet last about equally long, and at least 100,000 are in progress at a switch. |
| ingress | 60% of a net's traffic enters at its four home switches, and the rest anywhere. A source–destination pair keeps to one switch, except for 5% that enter at two. |
| drift | z is standard normal, at most 3.5, with correlation 0.8 between windows, and the same at all switches. Each minute, 1% of the top 10,000 ranks move to new addresses. |
| customers | 200 have half of the traffic, the i-th with weight 1/(i + 4). Each has 1 to 8 IPv4 prefixes, /12 to /22, and an IPv6 /32. The 20 smallest have their IPv4 prefixes inside those of the 20 largest. |

| share of packets | traffic |
|---|---|
| 64% | TCP to one of 24 services: 62% of it to port 443, 20% to 80, 3% to 8080, 2% to 8443, 1% to 22 |
| 16% | TCP from port 443 or 80 to an ephemeral port |
| 15% | QUIC, to and from port 443 |
| 2.3% | other UDP, to ports 3478 and 51820 |
| 1% | DNS queries and answers; one answer in 16 is over 1,000 bytes |
| 0.5% | NTP queries and replies; one in 8 is over 200 bytes |
| 0.2% | fragments of UDP datagrams |
| 1% | pings and their replies |

Flows of the last four rows have at most 55 packets. 2% of TCP packets are SYNs without ACK. A flow
that opens has a SYN (a SYN-ACK if it is a reply) and then a bare ACK, and as many flows end in FIN or
RST as open. Only DNS messages and telnet data have payloads; other packets are captured up to the end
of their headers.

## Queries

The kinds take turns, so each has 31 or 32 of the 500 queries and at least one of the 20 network-wide
ones. 15% are IPv6. A scope always filters the destination address, and customers are drawn evenly.
Queries carry the labels `kind`, `role` (`alert` or `report`) and `customer`; reports also have
`alerts = "off"`. A query's threshold is
its leading `count > n` or `sum > n`.

| role | threshold |
|---|---|
| alert | K times the largest benign value in training, with K log-uniform from 1.5 to 10, and at least 100. Tunnelling and telnet keep their stock thresholds, and a customer's slow-connection alert is at 2,000. |
| report | One that about 9 to 13 keys pass in a training window. Reports are drawn from the nine kinds that lead with a plain count or sum, telnet aside, and for customers with enough such keys. |

Benign values are not counted from the training packets. They come from a model that uses each key's
weight and real drift, and draws its flows anew. So a value that rests on a few flows, such as a small
customer's large DNS answers, differs from the training's as one window's differs from the next.

Changes come in threes, from the second window on. One query is replaced, with a new threshold and a
`revision` label. Another is removed, and a new one of its kind and role is added for a customer
drawn anew.

## Attacks

Drawn attacks go through the kinds in turn. Each picks an alert of its kind that stays unchanged while
it lasts, and adds its multiple of that query's threshold in each whole window. It starts anywhere in
a window, which then gets its part of the packets.

- One in five is a pulse: all of a window's packets, between its start and the end of that window. A
  telnet pulse lasts a second window, since that query fires on the window after the guesses.
- One in five is spread evenly over all switches. The others enter at four (one, if they have a single
  source), or at as many as it takes to add at most half of a mean switch's load to each.
- Half of the victims are unused addresses, and half are existing hosts. Where the query compares the
  attack with healthy traffic, the host is an ordinary one; otherwise it is among the scope's busiest.

| kind | packets |
|---|---|
| `new_tcp_connections`, `syn_flood`, `incomplete_flows`, the surge | SYNs from spoofed sources, a fifth with ECN bits |
| `slow_connections` | two segments of 8 to 39 bytes a window on each connection to port 80 |
| `suddenly_popular` | one request from each source. It has 4 × multiple × n sources, as the query fires at 4n, and has them all in its first window. |
| `many_source_ddos` | one ACK from each source |
| `superspreader` | SYNs from one source to addresses all over the scope, each at most once |
| `port_scan` | SYNs from one source, to at most 65,535 ports |
| `ssh_brute_force` | a SYN and a login-sized segment on each connection |
| `dns_reflection`, `udp_amplification`, `heavy_hitters_bytes` | 1,400-byte payloads from port 53, from an amplifier's port, or to port 443 |
| `dns_tunnelling` | queries for different 109-byte names |
| `telnet_payload_after_brute_force` | short guesses, and a loader command for every 50 |
| `carpet_bombing` | UDP to 200 hosts of one net |
| `fragment_flood` | first and last fragments |

## Limits of the model

- A switch with fewer than about 6 million packets a window has fewer than 100,000 flows in progress,
  because it has no more. That is so in the small scenarios, and at the lightest switches of
  `kestrel-1000.toml`.
- No flow spans two windows. One that is in progress at the end of a window has its later packets at
  that window's start instead, so that every flow has its full size.
- The two directions of a connection are unrelated.
- Groups of 32 nets, scattered over the address space, share their home switches. A pair that enters
  at two switches does so at two of like load.

## Details as built in 0.8.0

### Outages

An outage lasts whole windows. It begins just as the window before it closes, so that window's results lack the switch too.
It happens wherever a switch makes its own packets from the scenario: in `run`, `up` and a deployment. The switch's process stays up, for the run's statistics.
In an unpaced replay, a switch that is out still gets the plans.

### Slow switches

A **slow** switch stands for one on a busy host. It loses no packet, but runs `delay_seconds` behind the clock. So it has a window's preview and seals the window that much later,
and then answers as promptly as any other. When its turn ends, it catches up as fast as its CPU allows. Slowness and outages take different switches until every switch has had a turn.

Slowness changes no packet and no true result. It applies wherever outages do, and on the rig. In an unpaced replay, the stream nodes' virtual time is charged the delay.

### The customers' table

`customers.csv` has a row for each prefix, and a column `NAME_limit` for each `[[limit]]`. A limit is drawn like an alert's threshold, from that customer's own
traffic in the prefix's IP version. A nested customer's prefixes lie inside another's, so the longest match counts.

```
prefix,customer,syn_limit,amplification_limit,sources_limit
```

Drawn attacks take their turns at each limit, for a customer that is drawn evenly. `check` takes the query called `NAME` as such an attack's own.

### What is generated

[The model](traffic-model.md) has every distribution. In short:

- **Traffic** is heavy-tailed, clustered in prefixes, and drifts from window to window. It is 80% TCP and 15% IPv6.
  A source–destination pair keeps to one switch, except for 5% that enter at two.
- **Queries** take the 16 stock kinds in turn, each for a customer or for the whole network. An *alert* has its threshold at 1.5 to 10 times the largest
  benign value. A *report* has one that about ten keys pass. They carry the labels `kind`, `role` and `customer`.
- **Changes** come in threes: one query is replaced, one removed and one added.
- **Attacks** each aim at one alert, and add a multiple of its threshold in each window. One in five lasts a single window, and one in five
  is spread over all switches.
