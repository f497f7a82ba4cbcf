# Zero-filled packets made a list of payload signatures late

**Found by** the `t-core` tester, an independent model (`payload_signatures_stall`).

**How it showed.** With 90 signatures that begin with `\x00`, and 6,000 packets of zeros a window, results came up to 15 s after the close.

**Cause.** `contains` counted as 8 units of work whatever it read. The search started anew at every zero, and took 250 times that.

**Fix.** The search skips ahead by the byte that last failed to match, so a text that is full of one byte is passed in one scan.
It spends work for the bytes that it scans and for each false start. `lower` and `suffix` spend it by the byte in a filter too.
The script's results are now exact in 0.1 s.

**Not done.** A flat price for each byte would have made the harmless control `overflow` too.

**Cost.** Payloads that are built to nearly match again and again, or `lower(payload)` in dozens of terms over thousands of packets, now give `overflow` on time. They were exact, and slow.

**Tests.** `Cost.SearchesCountByTheBytesThatTheyLookAt` and `Cost.SkippingAheadMissesNoText`.
