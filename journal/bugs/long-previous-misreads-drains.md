# A long `previous` was wrong after each drain, and said `exact`

**Found by.** The independent model tester `record` (`long_previous_misreads_drains`).

**How it showed.** After a drain, `previous(x)` gave 84,450 where x had been 119,980. After the undrain it was the other way round.

**Cause.** A long query asks its own plan who was drained in the earlier window, but each plan forgot the drains that were over and the start of the others.

**Fix.** A plan keeps drains as far back as any of its queries reads through `previous`.

**Test.** `PastTest.ALongPreviousIsTheEarlierResultAcrossDrains`.
