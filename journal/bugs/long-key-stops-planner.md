# A long typed key stopped changes and history

**Found by.** The independent model tester `limits` (`long_key_stops_changes` and `long_key_stops_history`).

**How it showed.** A key of 60,000 letters and 600 commas took seconds to refuse, and history read it again for each alert.

**Cause.** The reader limited its steps but not their size, and nothing limited the requests.

**Fix.** A key has at most 16 KiB and 64 commas, the reader counts bytes, and history reads the key once for each set of columns. The requests also [take turns](why-shuts-out-operators.md).

**Test.** `PastRoutesTest.AKeyThatCanMatchNothingIsAnError`.
