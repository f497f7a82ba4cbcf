# `drain` let a switch stop while `previous` still needed it

**Found by** an independent model tester of the newest code.

**How it showed.** The switch was stopped after the window that the command named, and the next long result named it as missing.

**Cause.** The command knew each query's period, but not how far it looks back. Only the manual said to wait longer.

**Fix.** The API gives each query's `lookback`, and the command adds it.

**Test.** The test of that advice in tests/long_windows_test.py now has a query with `previous` too.
