# A long query lost a result though its scheduled removal was called off

**Found by.** An independent model tester (`undone_removal_loses_window`).

**How it showed.** The query was added again well before its removal was due. One long window still had no result, and the alerts ended as `query_removed`.

**Cause.** A removal inside a long window dropped the tables as soon as it was scheduled. An addition never lifted the old version's end, and the catalog took the new version for a new query.

**Fix.** A version keeps its tables until its removal is due. An addition that is admitted by then lets it run until the new version takes over.

**Test.** `PastTest.ARemovalThatIsCalledOffCostsNoResultAndEndsNoAlert`. `ARefusedVersionCallsOffNoRemoval` guards the other case. The first failed when no addition lifted a removal, and the second when a refused one did.
