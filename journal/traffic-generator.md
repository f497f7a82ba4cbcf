# Generating the Kestrel workload

## The problem

A switch and its generator together must reach 10 million packets a second on a core, with 100,000
flows interleaved. Hundreds of switch processes share a machine, so none can hold a table of 20 million
destinations. And the switches must agree on network-wide facts (weights, drift, where a pair enters)
without talking to each other.

## Choices

The rejected options in this table were ruled out on paper, not built.

| need | chosen | rejected |
|---|---|---|
| rank to address | Ranks form rows and groups; a group is 32 nets from a 2.5 MB table. No two ranks share an address, and a switch can list the groups that it is a home of. | Hashing into the cascade merges keys, and cannot be inverted to find a switch's own destinations. |
| a pair keeps to one switch | Each destination deals arcs of the source distribution to the switches. | Drawing a pair and keeping it if it hashes here wastes about 500 draws a flow. |
| 5% of pairs enter at several | Two switches draw 9.2% of their flows from a common key. | Letting 5% of pairs pick any switch: most pairs have one flow, and half of those one packet, so hardly any would be seen twice. |
| drift | Rejection against a product of two of 2,048 series. Set-up is per window and small. | An alias table for each window takes longer to build than a small switch's window takes to generate. |
| flow sizes | One ring of flows for each of 17 sizes, so a packet follows from its number. Skipping and sampling are then exact and cheap. | One round-robin table gives every flow the same rate, which caps a flow near 140 packets at a light switch. |

## Speed

`traffic_bench scenarios/kestrel-calm.toml`, one Zen 5 core of a machine that was also compiling:

| version | ns a packet | sample of 4 million |
|---|---|---|
| flows made as each batch needs them | 18 to 21 | 1.1 to 1.8 s |
| 32 flows made ahead, source blocks and rings prefetched, lanes sharing a window's tables | 9.3 | 0.55 s |

The first version already made flows in stages, which was expected to hide the cache misses. It did
not: a batch has about one new flow of most sizes, so there was little to overlap. The profile put 57%
of the time in making flows, and half of that on three table reads.

## Thresholds come from a model

Counting one full-size training window took 143 s on 8 cores, and every switch process needs the
threshold of each attacked query. So `BenignModel` draws compound Poisson sums for the keys that could
matter, with their real drift. All 500 thresholds take 0.5 s.

That one counted window (seven kinds of count and sum) served as the check. All 100 reports were passed
by 7 to 16 keys. For 181 alerts, the model's largest value over the counted one had median 1.00, 10th
and 90th percentiles 0.91 and 1.05, and extremes 0.15 and 9.4. The count was made before the last two
fixes below.

What failed:

- At first every application had the same flow sizes. One NTP flow of 2,584 packets then decided a
  scope's largest value, and the model was 17 times off in its test. DNS, NTP, ping and fragment flows
  now have at most 55 packets, which is also more like real traffic.
- At small size a carpet-bombing report was passed by 41 nets, not 11. The model ignored large flows
  to nets without a popular host. It now draws the largest flows among all unlisted keys.
- A report whose keys all tied fell back to threshold 0, and showed 625 rows. It now takes the nearer
  side of the tie.

## Where the generator departs from the intended workload

- **100,000 flows interleaved at every switch.** The lightest of 1,000 switches has 3.6 million packets
  a window: 144,000 flows, half of them one packet. At most 72,000 can be in progress. The 200-switch
  scenarios do meet it, at their lightest switch too.
- **A customer inside another's space, in IPv6.** One /32 cannot lie inside another, so only the IPv4
  prefixes are nested.
- **An attack at 1.2 times the threshold of `suddenly_popular`.** Its leading threshold is the level that
  counts as warm, and it fires at four times that. The multiple is applied to the firing level. The
  attack also has all its sources in its first window, because the query misses a ramp by design.
- **A one-window telnet pulse.** The query joins with the window before, so the pulse takes two.
