# The reference evaluator

It has to be plain enough to trust, and yet answer about 60 queries over 12 billion packets a window.
A row-at-a-time evaluator over stored packets would need 768 GB for one window, so it was not built.

- **`previous` is not an operator.** A step in a window is a node, identified by its content and its
  inputs, and `previous(x)` is x's node a window earlier. Equal steps are then shared between queries
  and windows by one mechanism. Windows are planned ahead by the longest lookback, so packets are read
  once even for a query that is added later.
- **Threads fold 8,192 groups, then merge into shards.** Whole tables for each thread would hold up to
  20 million destinations 32 times for each network-wide aggregate. This was an estimate, not a trial.
- **Keys are byte strings**, not fixed-width words: text and mixed IP versions then need no second
  table type, and a pair of IPv4 addresses takes 10 bytes.

The first version spent 41% of its time in the group table, on `small-surge`. Folding a chunk at once,
with prefetching, cut four windows from 10.0 to 8.6 CPU seconds with the same output: less than that
share suggested.

`kestrel-storm` cut to 90 million packets a window, with `--sample 5` (42 queries), took 29 CPU seconds
and 519 MB for one window, generator included.

## At full size

That came to 320 ns a packet and an estimated 70 GB a window, for machines that have 32 GB. The
byte-string keys and the 8,192 groups above were given up.

- **Keys are fixed-width words**, with the width taken from the field that a key copies. A pair of IPv4
  addresses is 8 bytes in an open-addressing table. Text is numbered in a dictionary.
- **A `distinct` is split by the keys of the `reduce` after it**, so that reduce needs no table of its own.
- **Parts that do not fit are dropped and filled by another reading.** Choosing a number of passes
  beforehand was rejected: nothing tells how many groups a surge will make.
- **A query scoped to a few destinations gets batches of its own**, through one lookup a packet.

One full `kestrel-storm` window with `--sample 5` then took 12.7 GB and 2,405 CPU seconds in user mode:
200 ns a packet, against an aim of 40. The machine was overloaded, and the generator alone ran at 29 ns
on it, where it had run at 10; so these times do not compare with the earlier ones. Testing header
fields in place, without first copying them into columns, then cut loading and filtering from about
1.8 to 1.1 times the generator's cost.

Folding groups remains two fifths of the time. With 4,096, 16,384, 65,536 and 262,144 groups a thread
it took 240, 135, 124 and 112 ns a packet, on one switch. I guessed that page-table misses were the
cause; aligning the tables to huge pages gained nothing, and was taken out.

A surge window is still too dear. At 1/400 of its size and memory it took 174 CPU seconds, and 17
without the four kinds that count distinct spoofed sources. Counting packets by hashed key first would
rule out nearly every source for two of those kinds. It was not built: the other two must hold some
9 billion pairs whatever is done.

## Sieves

The plain form left only 153 full-size results compared, and no surge. Two things were built.

- **A first reading of hashed counts**, which rules out keys, also on the right side of a join. By
  itself it was *slower*: 58 CPU seconds against 48 on 240 million packets, because each sieve hashed
  every packet again and filters ran once for each reading. Address hashes shared by the batch, cells
  shared between thresholds, and header filters on bit masks brought it to 29. Byte masks left to the
  compiler's vectoriser had gained almost nothing over the old row lists. All on a loaded machine.
- **A lower bound from a bitmap**, for a surge's victims. The section above says that two kinds must
  hold 9 billion pairs whatever is done. That was wrong: they output only keys, so a bound on the
  right side of each test is enough. Stopping an exact set at its threshold was rejected on paper,
  since 4,000 victims at 2 million sources each is still most of those pairs.

Not built: guessing the open cells from the window before, to save the second reading. A new attack
defeats the guess, and the estimated gain was a fifth.

A full `kestrel-storm` window now takes about 12 CPU minutes and 0.5 GB, against 40 and 12.7. The
generator is nearly half of that time.

A full surge window fits in 14 GB, but is still dear: three readings of 21 billion packets. I guessed
45 CPU minutes. On a machine at four to seven runnable processes a core, the first one had not ended
after 190, which include the window before it. Virtual machines with 8 cores each gave the first in about
half an hour. So only five of the surge's ten windows were compared.

A sieve applies to a `count()`, a `sum` of a header field, or a distinct count, that is directly followed by `filter value > N`.
Queries that differ only in N share one sieve and one table of groups.

| reading | when | what it proves |
|---|---|---|
| Coarse cells | Always | Packets are added up by the hash of their key. No key outweighs its cell, so only the keys of cells over N remain, also on the right side of a join. |
| Fine cells | The remaining distinct rows exceed `--memory`, and keys are many, as with spoofed sources | The same, with enough cells for them. Beside its share of `--memory`, this takes one byte a cell for each thread. |
| Bounds | They still exceed it, and the query only tests the count with `>` | A key's count is at most its packets, and at least the rows that set a new bit in a Bloom filter. Only enough of its rows are tried to pass the highest test that a sample puts within its reach. If no test lies between the two, the lower one stands in for it. |
| Groups | Any key remains | Their true values. |

## Cheaper truths

The aim was a third of the CPU time. It was not reached. These are user CPU seconds at 1/20 of the rate
and memory, with `--sample 5 --shard 4/10`: two windows, and the one before them. The two programs ran
side by side on a busy machine, and gave the same bytes.

| scenario | before | after |
|---|---|---|
| `kestrel-surge` | 723 | 428 |
| `kestrel-storm` | 120 | 93 |
| `kestrel-1000` | 291 | 116 |
| `kestrel-calm` | 32 | 31 |

The steps were timed on one surge window and the one before it, while the machine was quieter.

| step | CPU seconds |
|---|---|
| Before | 313 |
| One sieve for all thresholds on the same cells; fine cells in a byte for each thread; prefixes cut by a mask and packed in two words | 234 |
| One multiplication for an address's hash; row lists from a table; 32-bit coarse cells; half as many fine cells | 213 |
| Branches found without a test of the IP version; the bitmap's misses overlapped with its updates | 194 |
| `-O3` | 185 |

Two later steps were not timed by themselves. A `reduce` is shared whatever its aggregates are called.
And the bitmap tries only enough of a key's rows to pass its tests: at full size, bounds had taken 601 of
a window's 3,450 CPU seconds, more than the scaled form showed. I had expected a few percent of the rows
to be enough, but network-wide thresholds are 0.9 to 3 million, and a victim has 2.35 million sources.
Side by side at 1/20, the two steps together saved 5%. A full surge window with the one before it took
4,837 CPU seconds and 10.6 GB without them, and 5,249 and 9.1 GB with them, for the same bytes. Those two
times do not compare: other work on the machine moved one program's time by up to half.

Tried and taken out:

- **Transposing four words of four packets at a time** took 4.7% of the time, where plain loads of the
  words in use took 3.5%.
- **Sparser tables for a thread's first groups** changed nothing. I had blamed mispredicted probes.
- **`-O3` for the whole folder** made GCC 12 warn falsely inside `fmt`.

Guessing the open cells from the window before was again left unbuilt. By the times of the readings it
would save about a quarter of a window in which every guess holds. But one new attack or query forces the
second reading, and a surge would also have to guess its fine cells and bounds.

The generator is now over a quarter of a surge window, and no other function takes more than a tenth.

## Details as built in 0.8.0

### Large inputs

| option | what it does |
|---|---|
| `--sample PERCENT` | Evaluates this share of the queries, and the others only around their attacks. |
| `--only PATTERN`, `--skip PATTERN` | Chooses queries by name, with `*` as a wildcard. |
| `--threads N`, `--memory SIZE` | Limits the work, by default to every core and half of the memory. With too little memory, a window is read several times. Text keys and a join's right side are outside the limit. A join that makes more rows than fit in it, or in 1 GB if that is more, ends the command with an error. |
| `--sieve`, `--no-sieve` | A [sieve](reference-evaluator.md#sieves) saves memory by first ruling out the keys that cannot pass a threshold. It changes no answer, and is on from 10⁸ packets a window. |
| `reference --from N`, `--shard I/N` | Skips the first N windows, or evaluates part I of N, counted from 0. Each shard also reads the window before its first, so prefer a few long ones. |
| `check --truth FILE` | Uses the output of `reference`. Repeat it for each shard. Add `--decide` to evaluate the degraded results without rows that the files lack. |

### A run on the wall clock

`collect` ends after the cluster's last window (`init --windows N`), after its own `--windows N`, or on Ctrl-C. Only the first way counts
exactly the windows' packets. Do not give `--first-window` to `reference`.

In real time, a query change can take effect later than the scenario says. With `--first-window`, `check` allows a delay of 4 windows, or `--change-delay N`,
and counts these in `delayed_changes`. It therefore cannot see the loss of a new query's first results, and a stored truth does not cover the old version's extra windows.
