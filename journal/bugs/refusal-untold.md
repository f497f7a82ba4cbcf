# A command that gave up did not say why the planners refused

**Found by** an independent model tester.

**How it showed.** With both switches in service 5 s off, `undrain` of one good switch ended with "no answer in time".

**Cause.** The planners did answer, with 503: two of the three switches that they asked disputed their clocks. The client reported only its last attempt, which usually had a millisecond left.
The same hid every other 503.

**Fix.** It reports the last refusal that a planner gave. The refusal itself is right, as most witnesses must agree: undrain two, or set the clocks.

**Test.** `ServerTest.AClientThatGivesUpSaysWhyThePlannersRefused`. On real processes, four of four commands gave no reason before, and four of four name the clocks now.
