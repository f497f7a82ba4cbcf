# Noticed transit muted some alerts and raised false ones

**Found by** an independent model tester (oncall).

**How it showed.** A watch list raised no alert for a source at the later switch, and 700 packets were said to have certainly passed 1,000.

**Cause.** The later switch was left out of the rows, and added in full to the suspects.

**Fix.** `RunSeparately` runs the query on each such switch by itself and on the others together, in the same rounds. Each key gets the highest of those lower bounds, in rows and in suspects.

**Cost.** A key that passes its threshold only in the sum over such switches and the others is no longer suspected until the port is listed. Each such switch adds a run's set-up, though no tuples.

**Not chosen.** To stop counting the port would give the true sum, but would blind a switch whose one port has both transit and its own traffic.

**Test.** `RecountingTest`. It replaces `ASwitchThatCountsPacketsAgainGivesOnlySuspects`, which demanded the false suspect.
