# On slow disks, `status` said that results had stopped, and `backup` was refused

**Found by** an independent model tester (disks), with 0.1 s for each flush on all members.

**Cause.** Both gave one read a second.

**Fix.** `backup` gives its reads 5 s. So does `status`, if no member was quick enough and most guards say that theirs serves. One slow member is still called unresponsive, which is true.

**Cost.** A backup waits 5 s for each paused member that it tries.

**Test.** `SlowMemberTest.IsUpForAnOperatorThoughItsFirstReadTookTooLong`. A first test paused three real members for 3.5 s, and failed 11 of 30 runs beside load. Members that wake hold an election, so it did not test slow ones, and it was never landed. It did show that `status` kept a verdict from before its wait, which it now takes afresh.

**Left.** In the tester's script, 2 of 5 calls of `status` still said that they could not read the store in time. None said that results had stopped, and no backup was refused.
