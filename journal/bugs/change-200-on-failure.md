# A failed change was answered with 200

**Found by.** The `clients` tester, an independent model (`change_200_on_failure`).

**How it showed.** It took `Accept: text/event-stream` and a store without a quorum.

**Cause.** The empty stream that keeps a browser retrying was sent for every route.

**Fix.** Only the two stream routes send it.

**Test.** `ServerTest.AFailedChangeIsAnErrorWhateverTheClientAccepts`.
