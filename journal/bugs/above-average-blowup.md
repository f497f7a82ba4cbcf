# A table joined to its own total takes gigabytes

**Found by.** The `answers` tester, an independent model.

**How it showed.** With 80,000 hosts, results were late and each stream node in turn took over 3 GB.

**Cause.** A total holds the doubts of all its members, and the join copies them into every left row.

**Fix.** While a query is evaluated, a list of over 8 doubts is kept once, as a bundle, and one number stands for it. Only rows that reach the answer get copies.
Past 200,000 copies a row gets only the bundles that no other row has, so each doubt is still asked about. Doubts choose questions and reasons, never bounds.

**Result.** 6 of 6 exact in 0.3 s and 392 MB. With ten times the tuples (840,000 a window), 6 of 6 exact in 0.9 s and 523 MB.

**Test.** `Cost.AJoinToATotalDoesNotCopyEveryHostsDoubtsToEveryRow`, `Cost.RowsThatOutlastAFilterHaveAllTheDoubtsOfTheirTotal`.
The property tests also passed 600 seeds of each kind with every list bundled and no copies allowed.
