# The emulator held `mirrors_per_second` for each window, not as a rate

**Found by** the emulator's author, a model, who recorded it as an assumption (K29).

**It showed** as a whole window's spills, three seconds' worth, held from packets of one instant.

**Cause.** Only the quotas, pools and reserves limited spills, and they add up to a window's allowance.

**Fix.** Each spill carries its region and the second of the window in which its packet came. When the agent looks, `mirror_rate.cc` drops what exceeds the limit in any second.
The agent already finds dropped spills by checking them off against the cells, so results stay exact or marked. Bits of a pin's bitmap are read from registers, and do not count.

**Rejected.** One bucket for the switch would be emptied by a flood at each window's start, at the cost of queries that the flood misses. So the longest queues lose first.
Dropping as packets come would depend on the order in which workers read their lanes. A time in each update would slow every table, so a batch is split only where it crosses a second.

**Cost.** `bench/score.py`, one run each, before and after:

| scenario | seed | exact, of all results | exact in the surge's windows | attack rows named |
|---|---|---|---|---|
| `small-storm` | 101 | 100%, 100% | | 100%, 100% |
| `small-surge` | 101 | 95.3%, 95.6% | 85.4%, 83.7% | 71.9%, 72.6% |
| | 102 | 94.4%, 94.3% | 81.8%, 80.4% | 88.2%, 84.2% |
| | 103 | 96.2%, 96.4% | 82.8%, 83.9% | 46.7%, 47.1% |
| `small-storm`, a tenth of the rate | 101 | 99.7%, 99.8% | | 100%, 100% |
| `small-surge`, a tenth of the rate | 101 | 95.2%, 95.2% | 82.3%, 80.6% | 72.7%, 72.8% |

No result was wrong, and queries that the surge misses stayed 100% exact. A second run of one case differed by up to 0.8 points.
In `small-surge` the limit dropped 4.7 million spills in 20 of the switches' seconds, and in `small-storm` none. The library's queries give the same results on the 22 public captures.
`switch_bench` on `small-calm` takes 43 ns a packet at best, as before. The full-size scenarios were not run again.

**Tests.** `DataPlaneTest.ABurstIsMirroredNoFasterThanTheRate` and `MirrorRate.*`.
