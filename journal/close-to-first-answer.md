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

## What is left

- The real seal, 15 to 30 ms, now takes as long as the median node's reading. A second bank that is sealed table by table, as questions need it, would hide it.
- The 64 first replies take 20 to 70 ms on the role's one thread, and begin only after the seal.
- Answering looks at the preview was a third or more of that thread's time, as each look goes through all of a table's spills. That is not at the close.
- The prefix row of the table by destination is 5 ms, and 24 of 64 nodes wait for it, whether or not they ask about prefixes.
