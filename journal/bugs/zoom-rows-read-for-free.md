# The agent read its zoom rows in no time

**Found by** comparing what [refinement by prefix](../refining-by-prefix.md) uses with what the switch model charges.

**Cause.** The rows counted towards the bytes that a window must read, but not towards the time that an answer waits. A prefix row and a claimed block took none.
A lent counter was charged as a pin with an elector, but the program's `ReadTime` left it out, and by then the agent is taken to have read everything.
So a default switch answered up to about 12 ms earlier than its 32,768 host counters allow.

**Fix.** `ReadTime` includes all the rows. An answer waits for its table's prefix row. If the table has a loan or may claim blocks, it also waits for the host rows and their leases, which are read once for all tables.
Reading only the blocks in use would be quicker in calm, but needs a run for each block.

**Test.** `ZoomRowsTest.AnAnswerWaitsUntilTheRowsThatItUsesAreRead` failed before: 36 bytes for 4,112.

## Lent blocks slowed a table with few pins

A table with one region and at most 64 pins adds up its updates a key at a time, with a pass over the batch for each. That limit left out lent counters.
With 20 lent blocks, a flood took 130 ns a packet, for 35 without them. The limit now applies to each window's pins, and the same flood takes 40 ns. The counts were right.
