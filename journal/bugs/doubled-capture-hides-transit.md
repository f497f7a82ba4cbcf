# Transit between doubled captures gave false rows

**Found by** an independent model tester of the fixes (`doubled_capture_hides_transit`).

**It showed** as a certain row of 2,000 for 1,000 SYNs that passed two switches with doubled mirrors.

**Cause.** Only packets that came once went into the sample that captures are compared by. That did harm once doubled windows began to count one frame of each twin.

**Fix.** A twin goes into the sample once, so the captures are refused.

**Tests.** `RepeatCheckTest.DoubledCapturesThatShareTheirPacketsAreRefused`.
