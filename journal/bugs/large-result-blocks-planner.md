# A large result blocks a planner's event loop

**Found by.** A trial of `query run -e packets` on the demo (K26).

**How it showed.** Each 20 MB line cost each planner about 1.5 s of CPU, in which it answered nothing.

**Cause.** The alerter, the status board and `/why` each parsed the line on the event loop.

**Fix.** A result of over 100 kB is parsed and judged on another thread, one at a time for each of the first two. `/why` always is.
The line is still decompressed and copied on the loop. With lines of 20 to 37 MB on the demo, the slowest answer to a poll of the API fell from 1.15 s to 0.44 s.

**Cost.** `status` and the metrics show a large result a moment later. If 256 MB of them wait, the oldest are left out of those figures. Alerts leave out none.

**Test.** `AlerterTest.ALargeResultIsReadOffTheEventLoop`, `BoardFeederTest.ALargeResultHoldsUpNeitherTheLoopNorSmallOnes`.
