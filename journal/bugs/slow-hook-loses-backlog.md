# A slow webhook lost its backlog to another's position

**Found by** an independent model tester (tester30).

**How it showed.** One edit moved a slow but healthy webhook to a batch URL, and mended another that had refused an event. The slow one never got 90 of its 100 starts, and nothing said so.

**Cause.** A new output went on from the failing ones that had been removed, in place of starting with all that the store holds. It did so even if it replaced none of them. An output that was simply added in such an edit lost its first hour in the same way.

**Fix.** Where a failing output has been removed, a new one takes what waited for every removed one, failing or not. If the new outputs outnumber the failing ones, each also starts no later than the store's oldest window.

**Cost.** In such an edit, the mended URL gets the store's events again.

**Tests.** `OutputCursorTest.ASlowOneThatIsReplacedBesideAFailingOneKeepsItsBacklog` and `OneThatMayReplaceNoneGetsAllThatTheStoreHolds`.
