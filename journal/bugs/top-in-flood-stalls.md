# `top 1000` stalled every stream node in a spoofed flood

**Found by.** The `answers` tester, an independent model.

**How it showed.** Results came over 20 s late, and each node took about 1 GB. After the first fix they came at 5 to 6 s, with no rows.

**Causes.**

1. `BlameRivals` copied the doubts of every rival into every unsure row.
2. In the flood's second window the query is divided, and a new part first names keys, in case others take its budget. That is a dozen rounds of about 100 tuples,
   each of which evaluates 25,000 rows in 0.25 s. The parts spent 4 s so, with nine tenths of the budget idle. A `top` whose last place is a tie names nothing that way.
3. A run stopped asking at 4 s. Its findings and its result then each waited for the node's one worker thread, behind the next window's steps.

**Fixes.**

1. The rivals' doubts are one bundle, which the unsure rows share: see above-average-blowup.md.
2. A run that holds 20,000 tuples, and has the budget to finish, stops naming and goes for the exact result. It returns to naming if the budget then falls short.
3. A run notes its slowest step, with the wait for the thread. It ends, with what it knows, once three more such steps would take it past 5 s.

The script's flooded windows are now exact, with 1,000 rows, in 2 s at most.

**Cost.** A run whose steps take over 0.4 s ends sooner than it did, so one that would just have been exact can be degraded.

**What failed.** Dealing the doubts out among the rows, past a million copies, still left a result 7.0 s late. A later step that dropped a row also dropped its share.
The profile was flat, which hid the second cause. A trace of the rounds showed it.

**Tests.** `Cost.TopDoesNotCopyEveryRivalsDoubtsToEveryRow`; `Parts.ATopListInAFloodTakesFewRoundsIfItHasTheTuples` (9 rounds, and 19 without the fix);
`TimingTest.RunsWithSlowStepsEndSoonEnoughToBeOnTime` (up to 7.8 s without it).
