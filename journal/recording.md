# Questions about the past

After an attack, an operator could not ask where it came from unless a query was already running. Flow collectors can, but give no bounds. [The manual](../docs/operations/recording.md) describes what was built.

## Who runs a question

| option | verdict |
|---|---|
| A second `DataPlane` at the agent, questioned by stream nodes as a sampled member. | The study's design. It needs a plan, admission and a run for each past window, so rules in `stream/job`, and a table must still fit the pipeline. Not built. |
| Switches send their samples to the planner. | Simplest, but ten minutes of one Kestrel switch are 2.9 million tuples. Not built. |
| Switches filter and group, and send their largest groups with the most that they withheld. A planner adds them up. | Chosen. It reuses `bounds::Evaluate` and `SampledBounds`, and no stream node knows of it. |

There is one kind of round. If what was withheld widens a row of the answer by over a quarter, the planner asks again for eight times as many groups. A second kind, which reads named keys, would save tuples on 1,000 switches, and was left out.

Progress is polled in pages, and not streamed. The client's retries and failover then work as they are, and a question that nobody reads ends by itself.

## What is sampled

The rate must not depend on the draws, or the bounds would not hold. So it follows from the number of packets alone, in powers of two. A packet gets a random depth once, and each thinner sample is a subset of the last.
A reservoir of fixed size was the first idea, but then no packet's chance is independent of the others'.

All three rings are written when the window is sealed. Thinning old files later would save 14% of the writes, but needs a reader, a compactor and their crash cases. The copies also stand in for a damaged record.

The samples come out of `mirrors_per_second`. Planning with 2% less would have changed every plan. Giving the recorder only what spills leave would blind it in a surge. So the emulator takes the window's samples off the limit when it judges the spills.

The size is for a host, and the rate follows from it. A default for each switch would let 200 emulated switches write 64 MB a second to one disk. As it is, a host writes at most 0.8 MB a second before compression, whatever it runs.

## Sums of bytes

A sum is bounded in units of its largest sample, so one full frame made the bounds of a SYN flood's bytes several times as wide. Each sum therefore has a hidden twin, of the first 96 bytes of each packet. That part and the rest are bounded apart, and the narrower result counts.
What remains is the allowance for unseen jumbo frames, about 50 samples of 9,216 bytes. At 1 in 4,096 that is 2 GB, so a ranking by bytes needs more than one window of three switches.

## Measurements

Three switches took 20 million packets a second each on average, on the wall clock, with 100 queries running and 1 GB each (seed 7, Kestrel's keys). The host was crowded, with a load of 60 to 200 on its 32 cores, and one switch gave up many windows.

| part of a switch's CPU, by `perf` over 30 s, in one run | share |
|---|---|
| the writing thread, with victims being kept | 0.97% |
| sampling, in the workers | about 0.3% |
| both, of the CPU without the traffic generator's 27% | 1.7% |

A dense ring took 3.7 MB a minute. The questions below covered ten minutes, which were 6.6 million samples. DuckDB 1.5.1 read the same samples from one Parquet file with three threads, and gives no bounds.
Questions run at the lowest priority, and DuckDB did not, so the host's load slowed them most. Their answers were not checked here.

| question | CPU at the busiest switch | three runs at a load of 46 to 57 | DuckDB, at 57 | three runs at 175 | DuckDB, at 200 |
|---|---|---|---|---|---|
| packets by TTL, in total | 0.4 to 0.5 s | 0.5 to 1.4 s | 0.1 s | 1.5 to 5.3 s | 1.2 to 1.4 s |
| SYNs over a threshold, by window | 0.4 to 0.5 s | 0.7 to 2.0 s | 0.1 to 0.2 s | 16 to 26 s | 0.6 to 1.4 s |
| `inspect` | 0.6 to 0.7 s | 1.1 to 2.4 s | | 1.7 to 7.2 s | |
| top 10 hosts by bytes, in total | 1.6 to 1.9 s | 2.4 to 4.4 s | 0.3 to 0.4 s | 13 to 46 s | 6.3 to 8.3 s |
| the same, by window | 1.1 to 1.3 s | 2.2 to 3.8 s | 0.5 to 0.7 s | 33 to 51 s | 5.9 to 9.4 s |

DuckDB is four to seven times as fast. It reads only the columns that it needs, while a switch unpacks whole samples and takes them one at a time. The effect of a question on live results was not measured, as the host's load drowned it.

The AS table of `@ip-location-db/asn` has 732,482 prefixes, and was filled up to 1.2 million with halves of them. In the two windows that `reference` computed, the bounds held all of the true top 10, though none was certain. Over seven windows, three were.
That question took 12 s, with sending the table, and the next one 6 s. A switch's first answer has at most 66 tuples for each window. It was not run on 200 switches.

A count's bounds are about 1.2 times as wide as a normal variable's at the same chance, for a large key, which a test holds to 1.5. By calculation that is 1.4 for a key with a 100,000th of the packets, and 1.6 at a rate of 1 in 2, where the Poisson bound is loose.

## Limits that a review found lacking

- A switch held every version of a table for a minute. It now holds 512 MB, and takes no more tables while a quarter of that waits to be unpacked.
- Victims' places went to whoever came first, so one alert could take them all. A fixed number for each alert would not stop a tenant with many queries, so places are dealt out in turns at three levels.
- Nothing deleted the recording of a switch that had gone. A file's age cannot tell that from a host that was down or a wrong clock, and a cluster file may lack a switch that runs. So a switch locks its folder, and the others count the sweeps in which they find no lock.

## Not built

- Syncing the files. A power loss on test hosts that drop all unsynced writes took two minutes of a recording, which results showed as a gap. A sync of each finished file would come later than Linux's own writeback, and one for each window would compete with the store's.
- Training the planner from the recording. A planner's training is fixed when it starts, and changing it under running queries would move every plan.
- A standing query that ranks by a full table. It needs a run that reads recordings, and `--from 0s --windows N` stands in for it.

## Mistakes on the way

- A switch first dropped all records ahead of its clock when it started, as those are misdated. One that booted with its clock a day behind would have lost that day. It now waits until a pull has confirmed the clock.
- A switch first ignored repeats of a question that it had answered, so that a credit serves once. With 20% of messages lost, one lost answer then often made it missing, and 19 of 100 results were exact. It now says that it is working until it has forgotten the answer.
- Identical packets are one group, whose rows were counted by the sparsest switch's rate. So `inspect` thins all samples to that rate first.

## Details as built in 0.8.0

Each switch also keeps a sample of headers on its disk. No stream node reads it, so no live result rests on it.

A planner divides a question about the past into **scans**, each of which filters and groups packets. Every switch runs the scans over its samples, and sends its largest groups with the most that any other has.
The planner adds them up, turns each sum into bounds once, and runs the remaining steps over those. If what was withheld widens a row of the answer by over a quarter, it asks again for eight times as many groups.

### Questions

All bounds of a result are as wide as its sparsest sample requires, and a sum of bytes allows for about 50 unseen samples of 9,216 bytes. A key needs about 100 samples to be told from nothing, so use `--total` or `every` for small traffic or old windows. Of the keys that may be rows, a result names about the largest 100.

- A drained switch's recording counts. If it has none, the result lists it under `drained` or as missing. A plan forgets when its drains began, so for windows before the latest plan it is usually missing.

`query test` says for each query in which windows it would have alerted, would not have, or cannot be decided. A window counts as alerting if it certainly has a row, whatever the alert's [holds](../docs/operations/alerts.md) are. One with no row that leaves out a drained switch cannot be decided.
It lists each stretch of like windows, with its first five keys or the reasons for its doubt. It exits with 3 if some query cannot be tested.

A standing query cannot read the recording. A switch gets the table with its first question, and holds it in memory for a minute after its last. Past 512 MB of tables, it drops those that it used longest ago, but never the latest question's.

Switches and planners work on questions at the lowest priority. Each group that a switch sends is a tuple, and a planner takes at most its equal part of what the stream nodes' busiest seconds have lately left of the budget.
A question stops 5 s after its last read. One about coming windows also stops if a switch joins, moves, leaves or is undrained in them. After a 404, ask any planner for the windows that are left, as the commands do.

### What is kept

A switch samples at most a fiftieth of its [`mirrors_per_second`](../docs/internals/switch-model.md#limits), which is 5,000 packets a second by default. In each window it takes one in a power of two, and all of them if they are that few.
While its traffic grows within a window, it mirrors half as many again for each doubling. Its spills have that much less room. Packets from core ports are left out, but count towards the rate.

`[recording] bytes` is 1 GB by default, which the switches of one host share equally. If ten minutes of samples would not fit in the dense ring, they take fewer. Each ring deletes its oldest files:

| ring | has | of the bytes | lasts, for one busy switch, at least |
|---|---|---|---|
| dense | all the samples | 40% | 20 minutes |
| medium | an eighth of them | 20% | 80 minutes |
| sparse | a sixty-fourth | 20% | 10 hours |
| victims | all the samples from or to an address that has an alert | 20% | until later attacks fill it |

The samples are compressed, so the rings last longer than that. A question uses each window's densest record. It uses a victim's only if it first filters its packets to that victim.
A victim is a key or a prefix of an alert, up to a /16, or a /32 in IPv6. If tokens with nets may write the alert's query, it must lie within their nets. Its samples are kept from 50 s before each of the alert's events but the end, until nine minutes after.
There are at most 1,024 victims at once. Past that, the planner logs it and gives equal shares to the tenants, then to each one's queries, and then to each query's alerts. A tenant is the label of a token that writes, or else the label `customer`.

The recordings take at most a tenth of the disk's room, and stop while under 1 GB is free, or a fifth of a smaller disk. A window is also a gap if the disk fails or is four windows behind, and the switch logs a failure. Counting never waits for the disk.
The files are not synced, so a power loss makes a gap of whatever the kernel had not yet written. With Linux's defaults, that is the last half minute or more.

Any switch, stream node or planner with the same `--dir` deletes a recording once it has seen no switch continue it for a day. It waits only an hour if its cluster file lacks that switch, or has `bytes = 0`.
Until then those files are outside the limit. On a host where no node of the cluster runs any more, delete them yourself.

A reader skips a record that is damaged or has another version, and takes the next ring's in its place.
