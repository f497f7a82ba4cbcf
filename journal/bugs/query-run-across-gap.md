# `query run` across a capture's gap gave too few results

**Found by** the `inputs` tester. Of ten results six came, and the command exited with 1.

**Cause.** A query's last window was its first plus the count, which included the windows that a replay skips.

**Fix.** Admission counts along the timeline.

**Test.** `AQueryThatExpiresDoesNotCountTheWindowsThatAReplaySkips`.
