# A key that `history --events` could not read gave no alerts, and no error

We tried 14 unreadable keys in each of the four forms of `history --key`. Results refused all 14. Events refused six, and the other eight printed nothing and exited with 0, which reads as "this host was never attacked".

**Cause.** Events can be of many queries, so the key was checked without any columns.

**Fix.** If the command names queries, the key must fit one of them, or match an event. Our first try refused it before reading, which would have hidden the events of a version that a restore has undone. A blank key, one without a name before its `=`, and a JSON object are always refused.

**What cannot be told.** A plain word may be a customer's name in a removed query or in an earlier version. So it is still searched for if no query is named, or if one of them has been edited or removed.

**Test.** `PastRoutesTest.AKeyThatCanMatchNoEventIsAnError`.
