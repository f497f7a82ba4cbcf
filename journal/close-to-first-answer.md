# From the close to a switch's first answers

**Problem.** At full size half of the switches were heard 126 ms after the close, where the flight is 40 ms and the limit 56.

**Method.** One real switch with 10 million packets a second on two cores, the storm's 500 queries and 64 stream nodes logged each step, for eight or nine windows a run. The machine had
a load of 85 on 32 cores, so the figures are rough. With one switch every heavy key and every mirrored packet is in one place, which overstates the cost of answers.

| part | before | change | after |
|---|---|---|---|
| Counting the last slice | 14 to 40 ms | Slices halve towards the close, down to 20,000 packets or 1 ms. | 2 to 8 ms in six windows of nine |
| Applying the mirror rate | 10 ms on average | Spills are looked up and moved in runs. | 6.5 ms, with ranges that overlap |
| Sealing the tables | 21 ms | They are sealed on as many threads as the switch has workers. | 18 ms on three busy cores, and 10 at best |
| Modelled reading, for the median node | 30 ms | Only the host counters that are lent or claimed are read. | about 20 ms |
| The same, for the node at 75% | 49 ms | A run that many nodes need counts in part for each, in the order of reading. | 39 ms, and 29 with the row above |

The last two rows replay one window's 64 real pulls through the model, with a twentieth of the host rows taken to be in use. Choosing the cheapest node next at each step gained
only 1 ms at either mark.

## The wrong guess

We took the seal to be the copying of registers. Up to half of it was packets: a slice was never shorter than 30 ms, and a busy switch needs most of that time again to count it.
And 58 of 64 nodes waited 10 ms for host rows that were nearly all zero.

## What was left

- The real seal, 15 to 30 ms, now takes as long as the median node's reading. A second bank that is sealed table by table, as questions need it, would hide it.
- The 64 first replies take 20 to 70 ms on the role's one thread, and begin only after the seal.
- Answering looks at the preview was a third or more of that thread's time, as each look goes through all of a table's spills. That is not at the close.
- The prefix row of the table by destination is 5 ms, and 24 of 64 nodes wait for it, whether or not they ask about prefixes.

## The second attempt

**Method.** `bench/one_switch.py kestrel-storm`: one switch with 20 million packets a second, five threads on six cores, 500 queries and 64 stream nodes on loopback.
These are three alternate runs of 12 windows on an idle EPYC with AVX2 only, seed 811, and answers were not checked.

| ms after the close, in each run's median window (and its worst) | 4813ff13 | bbdd8fb6 |
|---|---|---|
| sealed | 13.8 (19.7), 11.9 (19.3), 14.3 (16.4) | 8.8 (9.6), 8.4 (9.5), 9.6 (15.8) |
| half of the results have their first answers | 44 (49), 35 (57), 42 (50) | 31 (38), 31 (41), 41 (47) |
| all have | 58 (63), 50 (70), 53 (73) | 47 (56), 45 (50), 54 (62) |

The seal no longer copies the spills, sorts the key slots by counting, and judges the mirror rate on all its threads. On one thread those gained no more than the noise: 14 to 20 ms against 15 to 21, as getting and returning pages is up to a third of it.
So the gain is from sharing more of the work, and from [not starting threads](crew.md). Slices now shrink by a fifth and not by half. Halving leaves packets at the close if the switch is over half busy.

### The modelled reading is now the limit

In one window of four such switches, first questions needed 60 ms of reading: 39 for regions' totals, and 21 for key slots. The median node's own regions take 0.4 ms, but its eight queries need 8 ms of slots, which a table's regions share.
So the median result waits 32 ms, whatever the seal takes. **The limit of 11 ms does not hold for today's programs.**

| option | the median result's reading |
|---|---|
| Today's order | 32.3 ms |
| Weigh each node by its questions; also choose again after each; the best order that a search found | 31.0; 29.9; 29.1 |
| Read a prefix row only for a question by prefix | Kept. No first question of that window was by prefix. |
| Read key slots only if a cell's total is over the cutoff ([the patch](trials/spared-key-slots.patch)) | No gain. On the rig, with 200 switches at a twentieth of the rate, the median result took 89 ms either way. Some switch always needs them. |
| Swap banks, and seal each table when a question needs it | Not built. The two tables that most nodes need, 52 and 42 of 64, are among the largest, and the reading already hides the seal. |
| Start the modelled reading at the close, though the emulator is still counting | Refused: it would read counts that do not exist yet. |

Two things could halve it, by estimate. A node could send two first pulls, one for the tables with few slots. Or the planner could give queries of one table to the same nodes, which a surge would then hit together.

## Work that does not shrink with the traffic

One switch of `tier1-1000` had 4 million packets a second and 2,000 queries. These are from profiles with call stacks on a busy machine, which inflates them.

| ms of CPU a window | before | after | change |
|---|---|---|---|
| Answering looks at the preview | 125 | 17 | Spills are grouped by cell once, and a look reads only its contested cells'. |
| Building tables | 81 | 56 | Keys are numbered in a flat table and not copied, and a repeated list of pins changes nothing. |
| Answering questions | 108 | 97 | None. With one switch every row and mirrored packet is here, six times a real switch's tuples. |
| Sealing | 28 | 16 | See above. |
| Taking the preview; decoding and installing a plan | 15; not seen | 12; 20 | None. |

Joining a tap's foci before they are applied came after those profiles. On the idle machine, building tables fell from 77 to 119 ms to 36 to 41, and with 500 queries from 38 to between 17 and 24.
Plans and pins are still not applied as changes: with a plan in nearly every window, and some new pin in every table, each table is built anew.

**Memory stayed at 215 to 220 MB, against an aim of 80.** The process starts with 66 MB, of generator and registers, and each window that it holds adds about 30, most of it spills. The model allows 250,000 of those a second.
Keeping freed memory for two windows raised the peak to 366 MB, in a run whose late commits also held more windows, and saved no CPU that we could measure.

That overstates a real switch, as this one has all the network's heavy keys: switch 5 of the full `tier1-1000` has snapshots of 12 MB, against 20 MB here.

**The whole process needs 1.7 times less CPU than in 0.7.0, where the target was 4.** These are three alternate pairs of `bench/one_switch.py tier1-1000 --set stream.nodes=6` on one Zen 5 core, seed 813, with answers not checked.
The rest of the cluster had three cores, and many of 0.7.0's results were late, so that held more windows.

| | 0.7.0 | 6aabb295 |
|---|---|---|
| CPU a window, s | 2.44, 2.55, 2.57 | 1.46, 1.47, 1.54 |
| peak memory, MB | 300, 300, 342 | 192, 195, 196 |

About 0.2 s of that is the table above, against an aim of 0.1. `switch_bench` takes 1.0 s for the same packets, so no cut in the fixed work can reach the target.

## The third attempt

A result needs the last of 200 switches. In [the second run](second-run-on-many-hosts.md) that one sealed after 171 ms in the storm's median window, and after 39 ms at best in the surge's run.
It then began its modelled reading, which takes the median result another 18 to 38 ms.

**Beginning the reading at the close was built, and taken out again** ([the patch](trials/read-from-close.patch)). A chip swaps its banks on time however late its emulator is, so no answer would have left sooner than the chip's.
It would save a switch that is late by more than its reading all of those 18 to 38 ms. But it shortens the measured time by changing the model and not the switch, and figures could no longer be compared with 0.7.0's. The reading begins when the packets are counted.

What did change is [the CPU time of the seal and the answers](fixed-work.md).

One window's real first pulls were replayed through the model, for other orders of reading:

| ms of reading: median; 90% of questions | storm, 8 switches | `tier1-1000`, 1 switch |
|---|---|---|
| Today's order, by node | 18; 38 | 38; 53 |
| Choosing again after each node, weighed by its questions | 18; 37 | 37; 53 |
| Two pulls from each node, the cheap questions first | 16; 31 | 33; 42 |
| No key slots at all | 14; 34 | 33; 47 |
| A report for each question | 5; 23 | 7; 28 |

Only the last gains much, 13 to 31 ms. It takes 8 to 30 times the messages, and those are what fills the stream nodes. So the order stays, and programs are as large as they were.
Three reports for a pull, each with the questions that are read by then, might get most of that gain, and were not tried.
Key slots were 4 of these 51 ms, against 21 of 60 in the second attempt's window, so their share depends on the plan.

## Details as built in 0.8.0

An answer waits until the registers that it needs have been read: its regions, its table's key slots, and the prefix row if it asks by prefix. Of the host rows, those are the leases and the counters that its table has borrowed or claimed.
