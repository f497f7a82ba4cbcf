# A clock that was up to 2 s off was exact in the recording

**Found by** an independent model tester (upkeep).

**How it showed.** Live results named a switch whose clock was 1.5 s fast, and questions called the same windows `exact`.

**Cause.** The recorder allowed a probe 2 s, as it could not tell a fast clock from a slow link, and one such probe outweighed all else.

**Fix.** The planner, which knows the round trip, sends its verdict, with the live results' tolerance. See [the one judgement](../judging-the-recording.md).

**Cost.** One more small message for each probe whose answer looks late.

**Test.** `JudgeTest.AClockThatIsALittleOffLeavesAGap` and `ClockVerdictsTest`.
