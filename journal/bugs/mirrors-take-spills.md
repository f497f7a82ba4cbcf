# Payload queries starved running distinct counts

**Found by** an independent model tester of the core (`payload_newcomers_starve`, `replan_starves_for_mirror`).

**How it showed.** Four `payload contains` queries were admitted whole. From then on the first plan's distinct counts were `overflow`, in calm traffic, and in a flood one named 25 of 160 victims.
A replan that fed a running payload query did the same.

**Cause.** Spills must fit in the agent's memory, and a mirrored payload takes the room of dozens of a count's. The planner cut all pools alike until they fitted: from 370,000 to under 6,000.

**Fix.** [Mirrors are cut first](../../docs/internals/planner.md#room), and their needs may take half of the memory at most.

**What failed.** Leaving the counts just their claims changed nothing in the first script: the budget is cut in steps of a quarter, and the counts had lived on pools that were larger than they claimed.
The first version of the test passed without the fix.
A limit on needs that moved with the counts' claims was dropped before it landed, as it could have refused a switch or a small count later.

**Cost.** Beside large counts, payload queries overflow at about half as many packets, and some are admitted with a part of their needs. The counts' pools still shrink, to about 62,000 in that script, so they have less room for a flood than alone.

**Test.** `Newcomers.ThoseThatMirrorPayloadsLeaveACountItsSpills`. Only the script shows the replan.
