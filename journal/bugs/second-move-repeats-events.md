# A webhook that moved twice got everything again

**Found by** an independent model tester (`second_move_repeats_events`).

**How it showed.** The third URL got all 21 events that the second had taken.

**Cause.** A predecessor at [another host](moved-webhook-starts-anew.md) is not used up, and the first was furthest behind.

**Fix.** An output's notes name those that it went on from, and its successor passes over them. One that moves back to the first host and port within the hour still goes on from the first URL, as it may be that one's true successor.

**Test.** `OutputCursorTest.OneThatMovesAgainGoesOnFromItsLastPlace`.
