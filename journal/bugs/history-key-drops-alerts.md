# A victim's address found no alert whose key had a second column

**Found by.** The independent model tester `use` (`history_key_drops_alerts`).

**How it showed.** `history --events --key VICTIM` printed one of three alerts, with status 0. A mistyped address printed none.

**Cause.** A typed key needed a value for every column, and an event whose columns it did not fit counted as no match.

**Fix.** A key may leave out any columns, by one rule for `why`, results and events. A mistyped address, or a value that its field cannot hold, is an error.

**Test.** `PastRoutesTest.AKeyMayLeaveOutColumns`, `AKeyThatCanMatchNothingIsAnError`.
