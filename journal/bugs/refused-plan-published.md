# The planner published a program that the switches refused

**Who found it.** The independent model tester `stress`.

**How it showed.** Fifty stock queries were admitted on a switch whose read rate was the limit. The program was 1% over it, so every result named the switch as missing.

**Cause.** After the program had passed its check, `Adopt` seated it again around the host rows. Other arrays then shared units, which made the bank larger. If no slots and no zoom rows fitted, nothing checked those seats.

**Fix.** `Adopt` keeps the checked program unless the one with loans passes too. The scheduler and the first plan also run `CheckRunnable` before they publish. A plan may fail that only if the present one does, so that a removal is still taken after the limits were lowered.

**Test.** `ZoomRoom.SeatsAroundTheHostRowsNeverBreakALimit` is one of the five cases that a search of about 10,700 random plans found. A first search, which varied only the read rate, found none. `ReplanTriggerTest.APlanThatTheSwitchesWouldRefuseIsNotPublished` shows the second check.
