# `partial` left out a switch that had moved

**Found by** the independent model tester `ledger` (`moved_switch_not_partial`).

**It showed** when a switch died in a long window and was moved to a new address. The result named it as missing and counted its later packets, but did not list it in `partial`.

**Cause.** Only the missing id was asked whether it had reported, and the switch has two.

**Fix.** Any id of that name that counts in the window will do. It costs nothing.

**Test.** `TakeoverTest.ASwitchThatDiesAndMovesInALongWindowIsPartial`.
