# `set-time --discard` deleted the whole past of `earlier`

**Found by.** The independent model tester `keeping` (`discard_mutes_earlier`).

**How it showed.** After clocks were put back by 5 s, a flood raised no alert.

**Cause.** Kept rows are stored under the last window that reads them, so the command deleted them all.

**Fix.** Each query's reach gives the keys of its discarded windows, and only those go.

**Test.** `RewindTest.DeletesOnlyTheKeptRowsOfDiscardedWindows`.
