# A dead switch muted an attack near the threshold at a router

**Found by** an independent model tester (ledger).

**It showed** so: No event at all, though each estimate had the victim.

**Cause.** Doubt from sampling did not set `suspects_cut_short`, so all entries passed for the missing switch's.

**Fix.** A key that sampling leaves only possible sets it.

**Cost.** The alert without a key then lists the missing switch's wide entry, and not the victim alone.

**Test.** `SampledRunTest.ADoubtThatSamplesLeaveShowsBesideAMissingSwitch`.
