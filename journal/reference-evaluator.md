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
