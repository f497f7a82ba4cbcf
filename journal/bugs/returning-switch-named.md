# A switch that came back was named at once, for a silence from when it was out

**Found by** the `t-record` tester, an independent model (`return_names_switch`).

**How it showed.** One stream node could not reach one switch, and left its results to peers that could. The switch was drained and undrained,
or removed and added. In its first window back, that node's results named it as missing, 0.06 s after the close.

**Cause.** A node waits for no switch that has been silent for 2 s, and by then it has asked its peers. But it asks them only about switches in service,
while the silence of the others went on counting. So a switch that was off while it was out was also named if its first answer was a little late.

**Fix.** The wait for a switch begins anew when it enters service.

**Tests.** `WitnessesTest.ASwitchThatComesBackIsNotNamedWhileAPeerReachesIt` and `ASwitchThatWasOffWhileItWasOutGetsTimeToAnswer`. The script's 4 results that named the switch became none.

**Cost.** If a switch is put back while it is still dead, the first window's results wait for it up to 1.6 s, as after any new failure.
