# An added capture was not compared with the others

**Found by** the model that wrote the comparison of captures.

**How it showed.** `node add switch --capture` took a copy of a member's capture, and its packets counted twice in `exact` results.

**Cause.** Only the commands that open a whole folder compared captures.

**Fix.** `node add` compares the capture with that of each member on the host. It reads them all again, as samples are not saved. A new switch whose entry was written by hand does the same. A replacement may still take a removed switch's file.

**Test.** `test_an_added_capture_is_compared_with_the_others`, which was expected to fail before.
