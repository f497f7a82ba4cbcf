# Three of 10,000 simulator seeds fail

`simulate` ran the seeds 0 to 9,999 on 54cd9bac. No result was wrong, lost or doubled. We have not looked for the causes of these three.

| seed | what happened | test that is expected to fail |
|---|---|---|
| 4637 | One result is `switch_missing`, though the checker finds no cause for that. | None: it is [fixed](released-under-an-old-plan.md). |
| 6853 | A stream node paused 0.05 s before a close in a surge. A light result came after 3.85 s, degraded. It is promised exact within 3 s. | None: it passes now. |
| 9781 | A stream node paused 0.03 s after a close, and a light result took 3.41 s. | None: it is fixed, as told below. |

Later traces showed the other two causes. In 6853, a guess of 245 tuples for a result of 110 had it divided at 1.46 s, and its parts then got no tuples. Dividing only what needs over a share did not mend it.
In 9781, the result's price had jumped from 0 to 170, and flooded parts took the successor's room before its first answers showed that.

**The fix for 9781.** While a node works on a light result that it has just taken over, its heavier runs leave free the most that a light result takes. A price from before the surge then does no harm.
The cost is that those runs wait for up to half a second of the share during a takeover. `Simulation.ALightResultIsPromptWhenANodePausesAtTheClose` was expected to fail before, and names only the seed.

Seed 253 had a result after 8.13 s on 7effc555, in a `previous` query under several overlapping faults. It passes on 54cd9bac. Nothing was done for it, so its fault may only be hidden.
