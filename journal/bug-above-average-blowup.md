# A table joined to its own total takes gigabytes

**Found by.** The `answers` tester, an independent model.

**How it showed.** With 80,000 hosts, results were late and each stream node in turn took over 3 GB.

**Cause.** A total holds the doubts of all its members, and the join copies them into every left row.

**Fix.** None yet.

**Test.** `Cost.KnownBugAJoinToATotalDoesNotCopyEveryHostsDoubtsToEveryRow`.
