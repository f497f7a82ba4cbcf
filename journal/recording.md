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

## Mistakes on the way

- A switch first dropped all records ahead of its clock when it started, as those are misdated. One that booted with its clock a day behind would have lost that day. It now waits until a pull has confirmed the clock.
- A switch first ignored repeats of a question that it had answered, so that a credit serves once. With 20% of messages lost, one lost answer then often made it missing, and 19 of 100 results were exact. It now says that it is working until it has forgotten the answer.
- Identical packets are one group, whose rows were counted by the sparsest switch's rate. So `inspect` thins all samples to that rate first.
