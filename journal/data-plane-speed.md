# Making one switch fast

Every full-size run pushes 4×10⁹ packets a second of trace time through the emulator, so the goal was
10 million packets a second on a core with the generator included, and seven times that on eight.

All figures are from `switch_bench scenarios/kestrel-calm.toml`: 500 queries, 42 or 43 tables, 55
million packets a window, on a 32-CPU AMD EPYC virtual machine with a load average of 27 to 56. The
same binary ran up to 50% slower from one minute to the next. The generator did not change, so its
time serves as a yardstick: "ratio" is pipeline time over generator time.

## One core

| Design | Pipeline, best run | Ratio |
|---|---|---|
| matches in vectors; a scalar loop for each table, over rows, with no branch on a packet | 43.6 ns | 4.3 |
| routing, sampling, hashing and the trie walk in vectors too, over columns | 45.7 ns, in a busier minute | 3.0 to 3.3 |
| slots padded to a cache line; range tests with fewer mask instructions | 34.9 ns | 3.1 |
| a table's packets routed before their operands are read | 31.8 ns | 3.1 |

Only the second step is clearly larger than the noise. The third cut the scan's share of the profile
from 9.5% to 6.3%, and the fourth cut operand reading from 17.1% to 15.9%.

A wrong guess: the profile of the scalar loops looked like stalls on stores whose address depends on a
load, as in `out[n] = x; n += keep`. A small test showed that loop to be no slower than one with fixed
addresses (0.7 against 0.9 ns), and a vector gather at 0.39 ns. The loops were bound by the number of
instructions, which is what led to columns.

What is left: the register update is 24% of all time, the generator 23%, and gathers most of the rest.

## Several workers on one set of registers

Atomics or locks for each cell were not built. A cell is several words that must change together,
and popular cells would move between cores on every packet. Each worker instead owns a part of the
registers and is sent its updates.

| How updates travel, 8 workers | Share of the profile | Packets a CPU-second |
|---|---|---|
| rows, dealt one at a time into the receiver's buffer | 23% | 12.9 to 13.1 million; 15.1 in a quiet minute |
| columns, compressed straight into the receiver's buffer | 29% | 10.2 to 12.4 million |
| columns, compressed into a local buffer and then copied | 22%, and about 2% not listed | 13.1 to 13.6 million |

Columns were expected to cost a quarter of what rows did. They did not, as each of eight shards needs
its own pass over every column. The last design stayed because it is as fast as the first and leaves
the kernels with one layout.

Sharing costs about half as much CPU again for each packet, so the goal of 7× was missed. The best
seen was 103 million packets a second on eight workers, with rows, against 23 on one: 4.5×. With the
final design and no idle cores it was 69 against 20.
