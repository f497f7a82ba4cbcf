# The `baseline` commit

The tag `baseline` is 4a1f2ea14c45f69e0bca8f2a5a9b047e4a44b0e2, the first commit with the whole system
running end to end, its five textbook strategies, `check`, the property tests and a README.

## It is not the textbook design

The plan was to build the textbook design first, tag it, and add sharing, local bounds and pins
afterwards. Those decide what a reply and a ledger look like, so they went into the first contracts
instead, and the textbook design became `--strategy sonata`, a restriction of the same code. The tagged
commit therefore already has every lever but skimming. To see what the levers are worth, compare with
`sonata`, or turn them off in `[levers]`; comparing with the tag shows only later tuning.

`.ci/run` was first run whole after that commit, so the tag is not known to pass it.

## Against f39e8aa

Alternately, three runs each, on an otherwise idle 32-CPU machine:

| | `baseline` | f39e8aa |
|---|---|---|
| `switch_bench`, one worker, million packets a second (nine windows) | 5.97 to 7.12 | 6.81 to 6.99 |
| the same, eight workers | 16.1 to 20.1 | 16.1 to 19.8 |
| `run`, small-storm, seed 104, six windows | 3.03, 2.74, 2.62 s | 3.31, 3.44, 3.09 s |
| its exact results, of 598 | 598, 598, 598 | 597, 598, 598 |
| `check` of that run | 2.74, 2.55, 2.33 s | 1.81, 1.94, 1.77 s |
| `run` on a capture of 2,011 packets | 0.35, 0.32, 0.33 s | 0.34, 0.36, 0.33 s |

The small run became a fifth slower. The training sample had been doubled, to 4 million packets, which
is the likely cause; that was not confirmed. Five full-size windows did not finish within the 200 s
allowed to each run, at either commit, so there is no full-size comparison.

## Against 80be6fb

Alternately, three runs each, on an idle 32-CPU machine with AVX2 only; unpaced, seed 104. The answers
were not compared with the reference.

| | `baseline` | 80be6fb |
|---|---|---|
| kestrel-storm at 200 million packets a second, five windows | 41.9, 41.7, 49.5 s | 20.1, 20.8, 23.5 s |
| its CPU seconds | 1,008, 1,003, 1,170 | 433, 443, 526 |
| its exact results, of 2,499 | 2,486, 2,484, 2,484 | 2,482, 2,479, 2,482 |
| its tuples | 4.2 million | 3.4 million |
| small-storm, twenty windows | 4.5, 4.5, 4.6 s | 6.4, 6.8, 6.9 s |
| its CPU seconds | 48, 48, 49 | 37, 40, 43 |
| its exact results, of 1,994 | 1,990, 1,991, 1,992 | 1,991 each time |
| its tuples | 369,000 to 408,000 | 292,000 to 299,000 |

The small run takes half as long again, though it uses less CPU. Its first window ends after 2.3 s, and
each later one takes 0.2 s with most cores idle. The switches' long turns on a core are not the cause, as
it takes 6.2 s without them. The cause was not found.

## Against 839cabd

The full-size figures are in [the earlier figures](earlier-figures.md#against-other-plans). An earlier set, of 4dfd70f on five windows, gave
408 to 489 s against 127 to 159 s. On small-storm, seed 402, that commit took 4.4 to 4.6 s against 4.7 to 4.9, so the small run is no longer slower.
