# A large result blocks a planner's event loop

**Found by.** A trial of `query run -e packets` on the demo (K26).

**How it showed.** Each 20 MB line cost each planner about 1.5 s of CPU, in which it answered nothing.

**Cause.** The alerter, the status board and `/why` each parsed the line on the event loop.

**Fix.** A result of over 100 kB is parsed and judged on another thread, one at a time for each of the first two. `/why` always is.
At first the line was still decompressed on the loop. With lines of 20 to 37 MB on the demo, the slowest answer to a poll of the API fell from 1.15 s to 0.44 s.

Now a feed and a scan of the store both decompress anything over 2 MiB on a thread of its own (`AlerterTest.ALargeResultIsUnpackedOffTheEventLoop`). A scan also used to decode each large record three times: to find that the page before was full, to deliver it, and to find that it had been delivered.

**Left.** The independent model tester `stress` showed that very many rows a window delay every query's alerts. Results with alerts off are now skipped unparsed. The others are still judged one at a time, as the alerter has one cursor for all queries.

**Cost.** `status` and the metrics show a large result a moment later. If 256 MB of them wait, the oldest are left out of those figures. Alerts leave out none.

**Test.** `AlerterTest.ALargeResultIsReadOffTheEventLoop`, `BoardFeederTest.ALargeResultHoldsUpNeitherTheLoopNorSmallOnes`.
