# Tables took gigabytes while they were read

**Found by** independent model testers (guards, and stress for the regression in 0.8.0).

**How it showed.** A table of 450 IPv6 ranges with long cells took over 4 GB, and a read token's dry run ended all three planners. A planner with 2 GiB of address space died at its fourth table of 300 MB.

**Causes.** A range's other cells were copied and hashed for each of its prefixes. The limit on memory was checked only on the finished table, and for each request alone, though 64 kB of ranges can stand for hundreds of MB. Columns grew by doubling side by side, and were then copied into the memory of the sorting threads.

**Fix.** A range's other cells are encoded once. A table takes its room as it is read, from the request's 1 GiB and from 2 GiB for all tables in the process, and is refused as soon as either is gone. Columns are reserved at their size and sorted in place. Files are read on two threads of their own, one for readers' and customers' tokens and one for operators'.
A limit of 1 GiB for the process looked natural, but sending an unchanged table again holds it twice for a moment.

**Cost.** Requests with tables take turns within each kind of token. Under several very large ones, a planner can answer 503.

**Tests.** The three `TableRoom` tests. The first script's planner now peaks at 140 MB, and the second's at 1,347 MB, where it refuses the fourth table.
