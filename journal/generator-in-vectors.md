# The generator in vectors

**Problem.** The generator was 22% of a calm switch's CPU, and would be a third once the pipeline had been halved. A prototype
made flows eight at a time, but only with AVX-512, and as a second copy of the flow model.

**Method.** A scratch program read one switch's lanes in slices of 10 ms, and after each batch made five scattered updates a packet in
8 MB, so that the caches were as cold as beside the pipeline. Figures are cycles of the 2.6 GHz time-stamp counter for each packet: the median
and range of six to twelve alternate runs of 50 million packets. The Zen 5 machine had a load of 50 on 32 cores. AVX2 was forced on the same CPU.

| | release 0.7.0 | AVX-512 | AVX2 |
|---|---|---|---|
| `kestrel-calm`, switch 0 | 24.6 (21.5–26.9) | 17.6 (16.2–18.9) | 19.9 (18.1–23.4) |
| `kestrel-surge`, its hottest switch | 25.3 (21.8–28.9) | 13.1 (11.6–15.4) | 17.0 (14.7–18.9) |

## What each step gained

These are calm, with AVX-512. Each row was measured beside the release, in the same runs.

| step | release | after the step | with AVX2 |
|---|---|---|---|
| Flows in vectors, and a ring of 32 bytes a flow in four columns | 29.1 | 30.7 | 29.8 |
| Source blocks and nets prefetched a stage ahead, and each ring before its turn | 25.9 | 26.5 | 26.5 |
| Rings hold whole addresses, places and times are listed in vectors, and a payload's letters are listed once | 24.6 | 17.6 | 19.9 |

By the profiles' samples, against the stand-in for the pipeline, making flows fell by about half, and writing packets by about a fifth.
Most of the surge's further gain is its SYNs, whose hashes, bots, ports and victims are now drawn in vectors.

## Wrong guesses

- **A smaller ring would be quicker.** An address's low half follows from its high half, so a flow fits in 32 bytes and not 48. But a flow is
  written 25 times, and most packets come from the few hundred slots of the long flows, which stay in the cache. Working the halves out again for
  each packet cost more than all that the vectors had gained.
- **Vectors would make flows cheap.** A flow took 73 ns, of which a third waited for one table of source blocks. The prefetch gained more than the arithmetic.
- Filling a vector with `memcpy` from eight bytes went through the stack, and that one stall made the whole generator 45% slower.
- Fetching the small tables whole before each call, prefetching the next flows of a ring and a longer prefetch distance were all within the noise, and were dropped.
- Huge pages for the heap (`MIMALLOC_LARGE_OS_PAGES=1`) took the generator from 22.9 to 20.1 cycles, but two pairs of whole switches in `switch_bench` showed no gain. They stay off.

## One model

`hosts_inl.h` and `flow_maker.cc` have the only copy, over a type `Numbers` with the usual operators. Callers that want one address get the same
code with one lane. Only the general primitives have a twin for single numbers: `Mix`, `Spread`, a weighted draw and the ephemeral port.
Lookups are plain loads, division is a multiplication, and lists are compacted by scalar code without branches, so every instruction set runs the same steps.

## Checked

Digests of packets, times and payloads, of the training sample and of the drawn queries equal the release's for twelve scenarios, with AVX-512, AVX2, SSE4 and the oldest
x86 target. That covers up to 3 million packets of two switches in two windows each. A unit test keeps one such digest for every target.
A fused multiply and add would round a rank differently, so `flow_maker.cc` is compiled without it.
