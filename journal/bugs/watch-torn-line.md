# A restarted `watch --out` joined its first result to a torn line

**Found by** the tester `t-clients`, an independent model (`watch_out_torn_line`).

**It showed** after a full disk. The first `watch` left half a line and failed. The next appended to that line, so one window had no readable result.

**Fix.** If the file does not end in a newline, `watch` writes one first. It does not cut the torn line off, as the file may be somebody else's.

**Test.** `test_watch_appends_after_a_torn_line`, which failed first. The script exits 0.
