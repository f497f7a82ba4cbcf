# A cell with many pinned keys was read two entries a round

**Found by** the crowded property test, at seed 32380. Shrunk, it took 58 tuples where its check allows 57, which looked like a check that was too tight.

**Cause.** The check was right. A reading of a cell asked each switch for two entries, however many pinned keys the cell had. The seed took 35 rounds,
each with a header from each switch. On a network, so many rounds can run into the deadline. No result was wrong.

**Fix.** A reading asks for as many entries as that switch has already listed in the cell, and two at least. So the steps double.

**Test.** `Results.ACellWithManyPinnedKeysIsReadInFewRounds`.
