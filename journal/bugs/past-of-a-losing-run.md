# `earlier` read a past that was not the committed one

**Found by** the simulator (seeds 3100817 and 3101020), and by a model's design review.

**It showed** as results that named healthy switches in `missing_earlier`, or said `throttled` while tuples abounded.

**Causes.** A node froze the next window's past with its own doubtful rows, and kept it when it learnt that another node had committed that window. It also froze the past 1 s after the close if another node had yet to commit the window before.

**Fix.** A result whose past is in doubt and came from a losing run is dropped and made again. A result waits for an uncommitted window of its past until 2.4 s after its close, as long as the store works. It could not be committed before that window anyway.

**Cost.** Such a result is computed twice, or begins later.

**Tests.** `TakeoverTest.APastFromARunThatLostTheCommitIsReadAgain`, `AResultWaitsForThePastThatAnotherNodeHasYetToCommit` and `TakeoverSeeds.InheritNoDoubtFromARunThatLost`. Only the last fails without the fix, so the second cause is known from reading alone.
