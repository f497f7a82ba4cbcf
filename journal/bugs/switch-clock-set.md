# Putting a live switch's clock right gave wrong answers

**Found by** the `t-core` tester, an independent model (`switch_clock_put_forward`, `switch_clock_put_back`).

**It showed** when a switch on real interfaces was seconds off, was rightly named as missing, and then had its clock stepped. The window of the step was `exact` with 10 of 56 packets,
and lost a flood. `previous` was `exact` and wrong. After a step back, a lower bound was 348 for a true 126.

**Cause.** Stream nodes compare clocks when they ask, which says nothing of the clock while the window was counted. The switch took a step forward for lag. After a step back it called
windows partial, but they held other windows' packets, so they were no lower bounds. Captures and scenarios hid this, as their packets carry their own times.

**Fix.** A switch on interfaces compares its clock with the hardware's raw one. A move of over 0.1 s, beyond a drift of 0.2%, drops every window that it holds or has begun.
The raw clock, unlike the monotonic one, also shows chrony's slew of up to 8%, which would have the same effect more slowly.

**Cost.** A clock that was right and is set wrong for a moment also drops the windows that were not yet read. So does a suspended virtual machine.
A host whose hardware clock is off by well over 0.2% is named as missing again and again, and logs why.

**Tests.** `LiveSwitchTest`.
