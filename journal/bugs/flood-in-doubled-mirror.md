# In a doubled capture, a flood's window was exact

**Found by** the independent model tester `inputs` (`flood_in_doubled_mirror`).

**It showed** as `exact` 40,000 SYNs for 20,000, between degraded windows.

**Cause.** The flood's packets share one key, so none was a twin, and a window without a twin was taken to be clean.

**Fix.** In a doubled capture, a window is exact only if its sample shows that it is clean. See [the design](../capture-copies.md).

**Tests.** `RepeatCheckTest.InADoubledCaptureAFloodClearsNoWindow`. The tester's script exits 0, with and without `--control`.
