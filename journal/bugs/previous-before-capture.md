# `previous` had rows before a capture's first packet

**Found by.** The `answers` tester, an independent model (`previous_before_capture`).

**How it showed.** "Went quiet" and "quiet twice" were the wrong way round in the first window. The reference agreed.

**Cause.** `rows(...)` had its rows in every window, also before the first.

**Fix.** A listed step keeps its lag, and is empty before the timeline's first window, in the cluster and in the reference. It keeps its rows in a silence that a replay skips. A plan that an earlier release stored has no such lag, but is past its first window.

**Test.** `Results.HaveNoListedRowsBeforeTheFirstWindow`, `EvaluatorTest.ListedRowsHaveNoPastBeforeTheFirstWindow`.
