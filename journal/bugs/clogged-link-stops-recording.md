# A clogged link stopped the recording

**Found by** a model's review of the design.

**How it showed.** By the code, a window whose pulls had all expired was dropped without a word. A unit test even required that.

**Cause.** The switch took a late pull for a wrong clock.

**Fix.** In [the one judgement](../judging-the-recording.md), a late pull says nothing, and a clock stays confirmed until it is set or found wrong.

**Cost.** None.

**Test.** `JudgeTest.ALateOrSilentLinkCostsNoWindow`.
