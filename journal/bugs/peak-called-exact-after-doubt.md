# A peak was called exact though its key had been in doubt

**Found by** an independent model tester (`ledger`).

**How it showed.** An exact row started a suspected alert after a drain. The attack's largest window was then in doubt, and the alert later had a peak of 3,000 with `peak_exact`, where the truth was 30,000.

**Cause.** Doubt cleared the flag only for certain alerts. [The earlier fix](undrained-peak-is-low.md) had made it possible for a suspected one to have it.

**Fix.** Doubt clears it in every phase. Whether a suspected alert keeps its peak now depends on whether that came from exact rows, and no longer on the flag, or this fix would have thrown such a peak away.

**Test.** `AlertRulesTest.SuchAPeakIsKeptButNotCalledExactAfterAWindowInDoubt`.
