# The cap on results deleted windows that alerts and the archive were about to read

**Found by** a model that listed the known bugs from the journal.

**How it showed.** When results came faster than they were read, as after an outage, the next sweep cut them to the cap. The skipped windows raised no alert and were missing from the history, though every node was sound.

**Cause.** The cap did not tell a reader that was catching up from one that had stopped.

**Fix.** The cap waits while the slower of the two readers moves on, and for a minute after its last step. If the store gets crowded meanwhile, new results wait for that reader too.

A reader that stands still for longer still loses the oldest windows. The store is finite, so the only other choice is to stop live results, whose windows the switches would then drop.

**Cost.** Results can pass their cap for a while.

**Tests.** `JanitorTest.TheCapWaitsForAlertsThatCatchUp`.
