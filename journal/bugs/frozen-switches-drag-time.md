# A frozen host with most of the switches dragged the time back

**Found by** the independent model tester `deployment` (`frozen_switch_host_drags_time`).

**How it showed.** Two of three switches were frozen for 20 s with their steady clocks. Results were then 20 s late, also after NTP had put every clock right.

**Cause.** An agreed time followed the time that most switches carry, however far back.

**Fix.** A node stays where it is if its own wall clock agrees with it, and the switches have fallen back by more than drift explains. The frozen switches are then named until NTP corrects them, and carry the right time from then on.

Never going back at all would be simpler. But a node whose clock is slewed ahead, or that has missed `set-time`, must still follow.

**Test.** `WitnessesTest.SwitchesWhoseMachineWasFrozenDoNotDragTheTimeBack`.
