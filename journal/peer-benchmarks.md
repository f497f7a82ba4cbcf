# Setting up DuckDB and Flink fairly

**Problem.** A rival can be made as slow as one likes. The figures below are from the trial runs that
settled the set-up, in millions a CPU-second on a busy machine; docs/reference/performance.md has the current ones.

## DuckDB, 500 queries on 12 million packets

| way to run them | packets |
|---|---|
| One statement each, on the packets as they arrived | 0.08 |
| Sorted by destination first (timed), one pruned scan for each prefix of a scope | 0.64 to 0.68 |
| The 16 network-wide stock queries in turn | 2.1 |

The first way is what generated SQL does by default, and would have made the switch look 140 times
faster. The second is the one in the table, as it really answers all 500. The third answers only 16, but
it is about what hand-written SQL would cost if each kind's customers shared one aggregate, which is
how the switch wins. That SQL was not written, so the table's note gives the third figure as an estimate.

The scenario has one switch. With one of Kestrel's 200, the network-wide thresholds would leave nearly
every answer empty, and comparing answers would prove nothing.

## DuckDB, one query at a time

The selective queries all ran at the same speed, about 190 million packets a second, whatever they
did. That is 12 GB a second: a parsed packet is 64 bytes, where DuckDB reads two to six. Prefetching at
four distances changed it by less than the noise. Batches stored by column would win here, but every
source writes packets one at a time, and a running switch never reads a batch from memory. So the table
keeps that figure, and has a second column in which each batch is already in the cache. Four queries are
under twice DuckDB's speed in the first, and the two DNS queries in both.

## Flink

At parallelism 1, `keyBy` still serializes every tuple, so the job declares its source already
partitioned. Flink gets the tuples that the switches send, computed by the reference; the two counts
differ by 2% at most. Flink's SQL engine, which batches its window aggregates, was not tried.

At first the stream side lost: 1.8 against 4.0 on mirrored packets, and 0.11 against 0.53 on each switch's
sums. A join of two such sums with its only threshold after the join did not finish. That row stays in
the benchmark, and [stream-cpu.md](stream-cpu.md) tells what was done about it.

## Details as built in 0.8.0

```sh
cmake --build build --target needlepoint rival_bench
micromamba create -p build/peers -c conda-forge python=3.11 python-duckdb apache-flink-libraries openjdk=17
build/peers/bin/python bench/peers.py         # or with --only duckdb, --only flink
```

| rival | Needlepoint's side | the work |
|---|---|---|
| DuckDB | The switch emulator on parsed packets in memory; also with the time to read out the answers, and with each batch in the CPU's cache | The 500 Kestrel queries together, and each stock query alone, on one window of a single switch. The SQL is generated from the compiled queries. |
| Apache Flink | A real stream process, with the budget lifted | A keyed sum, and a join of two, fed with mirrored packets or with each switch's partial sums |

Each table's note gives the rival's settings.
