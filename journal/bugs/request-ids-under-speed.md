# Under `--speed`, request ids lasted less than ten minutes

**Found by.** A model that read the code.

**How it showed.** At speed 10, a request that was repeated after two minutes would be made twice.

**Cause.** Receipts live for a number of the janitor's sweeps, and sweeps follow trace time.

**Fix.** That number, and the one after which a held-up request may no longer commit, grow with the speed.

**Test.** `JanitorTest.ReceiptsLastAsLongInRealTimeInAFastReplay`.
