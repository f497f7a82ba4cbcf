# A webhook whose URL is changed and changed back loses its refused events

**Found by** an independent model tester of the fixes.

**How it showed.** Twelve refused events were never posted again, and `status` exited with 0.

**Cause.** By reading, the takeover deletes the old URL's notes but leaves its position, so its return is no takeover.

**Fix.** A replaced output keeps its notes with its position.

**Test.** `OutputCursorTest.AUrlThatIsPutBackKeepsItsRefusedEvents`.
