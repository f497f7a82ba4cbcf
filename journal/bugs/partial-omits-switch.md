# `partial` left out a switch that a throttled part had read

**Found by.** The independent model tester `counting` (`partial_omits_switch`).

**How it showed.** A result had suspects that needed the missing switch's packets, but no `partial`.

**Cause.** A part that stopped early was taken to have heard no switch.

**Fix.** Such a part lists the switches that it has heard.

**Test.** `SurgeTest.ASwitchThatOnlyAThrottledPartHasReadIsPartial`.
