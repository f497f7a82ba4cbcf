# Four dry runs with the largest tables took a planner past 3 GB

**Found by** an independent model tester (vault).

**How it showed.** A read token and an operator each sent two dry runs at once. Each had a table of 79 MiB, with 20 million different texts, which is just within the limit on memory.

**Cause.** Two tables are read at once. The hash sets that encode their columns were not counted, and stayed until the values were built.

**Fix, in part.** The sets are freed first, and their memory goes back to the system. The planner then peaked at 2,957 MB. Only the tester's script shows this.

## Still open

That leaves little room. The limit of 2 GiB counts neither the texts of a table that is being read, nor the copies of waiting requests, whose bodies may have 512 MiB. So more such requests at once probably still pass 3 GB.
