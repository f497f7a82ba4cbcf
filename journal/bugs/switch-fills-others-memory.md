# One switch could fill the memory of the other nodes

**Found by** the independent model tester `deployment`.

**How it showed.** 200 messages made them grow by 895 MB for good.

**Cause.** Every `Vitals` was kept, under a number that the sender chose.

**Fix.** A node keeps only each sender's latest. A switch's messages other than reports may have 1 MiB.

**Test.** `TransportTest.OnlyASwitchsReportsMayBeLarge`. It failed before the fix.
