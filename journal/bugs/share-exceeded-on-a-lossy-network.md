# A stream node took more than its share

**Found by** the simulator, in a run of 10,000 seeds on 7ebe123. No other seed failed.

**How it showed.** With `simulate --replay 5556`, one node took 1,052 tuples in a second, of a share of 1,006, while the network lost and reordered messages. No result was wrong.

**Cause.** An owner asked twice after a part, and granted 359 tuples for its findings. The helper sent them, and answered the other question with "no such part".
That answer came first, so the owner freed the grant and gave it to another part. Then both parts' findings came.

**Fix.** After an answer that says nothing of the part, its grant is held until it lapses, as for a helper that is silent.

**Wrong guess.** The rule that every run gets a first round only moved the seed's run onto this path.

**Test.** `Simulation.ANodeKeepsToItsShareOnALossyNetwork`.
