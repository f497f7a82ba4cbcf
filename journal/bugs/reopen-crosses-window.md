# A capture that was reopened across a window's edge left the next window short

**Found by.** The `inputs` tester, an independent model (`reopen_crosses_window`).

**How it showed.** That window lacked its first 10 to 60 ms, and was `exact`.

**Cause.** Only the window in which the reopening was asked for was marked.

**Fix.** A source that is asked for packets from before it was open reports a loss.

**Test.** `LiveSource.HasLostWhatCameBeforeItWasOpen`.
