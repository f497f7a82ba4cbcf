# One query could have ended every stream node in turn

**Found by** a review of the code. No query is known that triggers it.

**Cause.** A run's computation had checks that abort, and nothing caught its exceptions. The query is stored, so each successor would have repeated the crash.

**Fix.** Those checks now throw. A run or a result's assembly that throws is logged, and gives a result with every key in doubt, for the reason `overflow`. A fault in memory would still end the process.

**Test.** `ContainedTest` plants an exception in one window's runs, whole and in parts.
