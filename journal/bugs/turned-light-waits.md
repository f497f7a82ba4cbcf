# A query that has just turned light still waits as a heavy one (no longer shown)

**Found by** simulator seed 2544. A stream node paused 1.3 s after a close in a surge. A result that needs 70 tuples came after 3.03 s, `throttled`. A light result is promised to be exact within 3 s.

**Cause.** The query took 534 tuples in the window before, nearly a second of a node's share. That is its price, so it was cut in three parts, which waited among flooded runs on full nodes.
Without the failure it is exact, but only after 3.09 s. With it, two parts were handed back at 2 s, found no other node, and began again on the same one.

**Not tried.** A steady query's price could fall once its first answers show less, as a throttled one's does. And a part need not be handed back when no other node can take it.
Both change the order in every surge, so they need the measurements of [rounds.md](../rounds.md) again.

**Test.** `Simulation.AQueryThatHasJustTurnedLightIsPromptInAFailure` was expected to fail, and passes on 54cd9bac.
The likely cause is that [one dear window no longer sets the next one's price](../flood-waste.md). We did not bisect, and a change of timing alone could also hide it.
