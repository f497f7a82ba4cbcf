# `previous` counted a drained switch, or left out one that had counted

**Found by.** The `changes` tester, an independent model (`drained_previous`).

**How it showed.** In the first window after a drain, an undrain or the removal of a drained switch, `previous(x)` differed from x's own exact result.

**Cause.** The drains of the result's window were applied to every earlier one.

**Fix.** Each window has the drains of its own plan. The price: after a dead switch is drained, a query with `previous` names it for as many windows as it looks back.

**Test.** `Drains.PreviousIsTheEarlierWindowsOwnResult`.
