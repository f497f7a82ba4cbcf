# A reserved sample waited behind queries that had no reservation

**Who found it.** The independent model tester `limits`.

**How it showed.** While 100 queries mirrored a flood, an inspection's sample was `throttled` to no packets in three tries.

**Cause.** A trace showed the sample granted its 2,002 tuples at once, and then never sent. All light results were asked for in order of price, reserved or not. The others had been throttled, so many of their prices were far too low, and they used up the window.

**Fix.** An inspection that is within its reservation is asked for first.

**What I tried first.** I put every light result within its reservation before the other light ones. The simulator's canary was then starved in two seeds, and I wrongly blamed that order: the cause was [another change](full-cluster-refuses-inspect.md). That wider fix has since been made too.

**Test.** `Schedule.AnInspectionIsAskedForBeforeCheaperResults`. `Schedule.ALightReservationIsAskedForBeforeCheaperResultsThatHaveNone` is for the wider fix.
