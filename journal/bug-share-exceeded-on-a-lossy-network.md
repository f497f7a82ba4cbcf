# A stream node took more than its share (open)

**Found by** the simulator, in a run of 10,000 seeds on 7ebe123. No other seed failed.

**It shows** with `simulate --replay 5556`: one node takes 1,052 tuples in a second, of a share of 1,006, while the network loses and repeats messages. No result is wrong.

**Cause.** Not known, and not yet looked for. The seed passes on 1e01fa4, so a later change either caused it or moved the run. The rule that every run gets a first round came in between.

**Test.** `Simulation.KnownBugANodeKeepsToItsShareOnALossyNetwork`.
