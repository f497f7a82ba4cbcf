# A late query had no spills in an idle cluster

**Who found it.** An independent model tester.

**How it showed.** In a small untrained cluster, a newcomer whose trial made it late was `overflow` or `refining` in most windows, with tuples to spare. Release 0.6.0 kept it exact.

**Cause.** On a small network every table asks for 131,072 spills, in case it needs one for each packet. Nine tables so claimed all 750,000, and a late query gets only what is unclaimed. `query explain` showed 0 spills.

**Fix.** Late queries on a small network share a sixteenth of the room that such guesses take. Measured claims give up nothing. The query is now exact in 32 of 32 windows, where it was in 8.

**Test.** `DivideSpills.GuessesAtASmallNetworksPeaksLeaveALateClaimSomeSpills`.
