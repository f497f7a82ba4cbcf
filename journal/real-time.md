# Four billion packets a second on many hosts

**Problem.** A switch that falls behind delays every result, and then skips packets. Kestrel's switches carry from
6 to 40 million packets a second, and the surge's hottest 143 million. `init` dealt them to hosts in order, with
the same threads each, so the heaviest host and the heaviest switch would have set the size of all.

## Placing switches

| option | verdict |
|---|---|
| In order, with more hosts | Keeps a site together, but three neighbours can sum to twice the mean. Still the default, as fault tests cut sites by host. |
| A list of one host for each switch | Already worked, but nothing told the user the loads. |
| Heaviest first onto the lightest host, by the scenario's own peak loads | Chosen, as `--pack`. On 68 hosts the heaviest gets 62 million of the storm, against a mean of 59. |

It packs by each switch's peak over the run, though peaks need not coincide. That is simple, and gives each of a
surge's hot switches a host of its own. To cut a site off, its five switches were then moved to two hosts by hand.

## Wrong guesses

- **A core's rate.** Four virtual machines did 12 to 15 million packets a second on a busy core, so 68 were taken. Those
  did 13 to 23 million, and were about half idle. Fewer would have done.
- **A regression that was none.** A rehearsal's median delivery went from 0.47 to 0.85 s after a batch of changes to
  the control path, and they got the blame. But the rehearsal had also gone from 50 switches a host to 67. Logging each
  reply showed it leave on time and arrive 0.3 or 0.7 s later, and the earlier build did the same on those hosts. The
  4,300 replies of a close overflowed a network queue of 2,000 packets. With three switches a host the median is 0.27 s.
- **The surge's size.** From the storm's rate, half of the full surge seemed safe on the fastest hosts. Its hot switches
  kept up for two windows, at up to 71 million packets a second. From the third, many fell behind at 45 to 50 million,
  and ten skipped. A re-plan is the likely cause; it was not profiled. At 30% none skipped.

## What only the full size showed

Two windows after each of three kills of the leading planner, one or two results named all 200 switches as missing.
Presumably [the new leader published a scenario's change too late](lost-members.md) for the switches to load it.
