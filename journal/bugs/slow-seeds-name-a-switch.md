# Some simulated runs with slow switches name a switch without cause

**Found by** `simulate --first 3020000 --seeds 300`, on seeds that nothing had run before. The 300 plain seeds from 20000 all passed.

**How it shows.** Seeds 3020065, 3020147, 3020169 and 3020235 have results that say `switch_missing` for no cause. In 3020169 a light query is also starved. No row or bound is wrong.

**What is known.** All four also fail at 37761c22, so the narrower rule for [a run's end](../first-second.md) is not the cause. At 4813ff13 only 3020235 fails, so three may be regressions, though changes of timing move such failures from seed to seed.

**Fixed** by [one rule for naming a switch](../naming-a-switch.md), which has the causes. `Mixed.ASwitchThatOnlySealsLateIsNeverNamed` has the seeds.

## Still open

Most of what follows was [mended later](../witnesses-for-blame.md#the-simulator).

Of 1,500 new seeds from 3100000, ten named a healthy switch at 80f0af72, and two were throttled within a reservation. These were replayed at 3c323c86. Seeds 3100016, 3100033, 3100207, 3100562 and 3101025 pass there, perhaps only because their timing moved. No row or bound is wrong in the others.

| seeds | what the trace shows |
|---|---|
| 3100817, 3101020 | A node that was paused, or cut off from the store, finishes a window late and without some switches, though another node has committed it exactly. It begins the next result before it learns that it lost, so `earlier` reads its own doubtful rows. The result has healthy switches in `missing_earlier`. |
| 3100832 | The owner cannot reach any switch, and one switch seals 2.5 s late. Its peers take over only at 2.52 s, and are exact from 2.66 s on. The owner ends at 2.6 s, names all switches, and wins the race. `earlier` carries that into later results. |
| 3100949 | A successor is cut off from everything for 0.8 s, just before it takes over. Its result names one switch. We did not find out why. |
| 3100531 | The network loses packets, and the result names a healthy switch beside one with a slow link. The check excuses no switch for lost packets. |
| 3100298 | A successor with little room takes over while a switch is 2.4 s late. Its result is exact, as the past is empty, but the rows that it keeps are throttled. The six results that read them say so. |
| 3101059 | A window was throttled among late seals and a crashed node, and a later result reads it through `earlier`. |

The mixed seeds 2100227 and 2100931 also name a healthy switch, and were not traced.

So the rate has hardly fallen. Six of 600 new seeds from 3200000 fail at 0b0dc556, none with a wrong row, bound or suspect, and none was traced. Seeds 3200033, 3200036 and 3200594 name a healthy switch, 3200226 says `deadline` without cause, and 3200248 and 3200386 are throttled within a reservation.

No fix was tried. In the first row, the node would have to wait for the store before it uses rows of its own that lack a switch, which delays every such result when a switch is really down. In the second, the owner would have to know that its peers are about to finish.
