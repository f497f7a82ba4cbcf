# A label's tokens were copied for each record of events, until all planners died

**Found by** an independent model tester (guards).

**How it showed.** With 240 tokens of 4,096 nets under one label, each leader in turn passed 3 GB.

**Cause.** For each record, all the label's tokens were copied on the event loop, and their nets parsed and merged again in a queued job.

**Fix.** The token book keeps one merged, shared list for each label, and extends it when a token comes. Revoked tokens stay in it, as their queries may still run.

**Test.** `RightsTest.ALabelsWritersShareOneListOfNets`. In the tester's script the planners now peak at 170 MB, against 163 in its control.
