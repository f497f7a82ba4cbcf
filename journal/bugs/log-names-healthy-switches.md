# A node that had been cut off logged that it named every switch

**Found by** an independent model tester (witness), in the logs of a recorded run. No release had it.

**How it showed.** A stream node came back from a cut, and logged `naming switches s1, s2, s3, s4, s5 as missing`. Every result of that window was exact.

**Cause.** The node had made its own late result, and the call to commit that had failed. When it found the cursor moved on, it took the successor's commit for its own.

**Fix.** The log tells only of commits that the store has confirmed. `FaultLogTest.ANodeThatWasCutOffTellsOfNoResultThatLost` is the test.

**Cost.** If the answer to a commit is lost, the line comes with the node's next result that names the switch, if there is one.
