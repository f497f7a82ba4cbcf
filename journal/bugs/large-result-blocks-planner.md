# A large result blocks a planner's event loop

**Found by.** A trial of `query run -e packets` on the demo (K26).

**How it showed.** Each 20 MB line cost each planner about 1.5 s of CPU, in which it answered nothing.

**Cause.** The alerter, the status board and `/why` each parsed the line on the event loop.

**Fix.** A result of over 100 kB is parsed and judged on another thread, one at a time for each of the first two. `/why` always is.
At first the line was still decompressed on the loop. With lines of 20 to 37 MB on the demo, the slowest answer to a poll of the API fell from 1.15 s to 0.44 s.

Now a feed and a scan of the store both decompress anything over 2 MiB on a thread of its own (`AlerterTest.ALargeResultIsUnpackedOffTheEventLoop`). A scan also used to decode each large record three times: to find that the page before was full, to deliver it, and to find that it had been delivered.

**Alerts.** The independent model tester `stress` showed that very many rows a window delay every query's alerts. Skipping the results with alerts off helped only for those, as the alerter had one cursor and judged one result at a time.

The cursor now passes a large result at once, and notes its query and window in `alerts/backlog`, in the same commit. That query's later results queue behind it, and no others do. Two threads judge the backlog, and share their time by bytes, so a result of 200 kB does not wait for twenty of 20 MB. At most one result of a query is in memory, and the rest are read from the store again. The events' settled mark waits for the backlog, so nothing in it is archived or deleted early.

| option | why not |
|---|---|
| Judge several results at once, in the cursor's order | It only moves the limit. |
| Hold the waiting results in memory | A query that is always too slow fills it, and then stops all. |
| Always take the smallest result | One large query could starve, and hold up the archive for good. |

A replay and a cluster at level 1 keep the single queue, as an earlier planner would skip the backlog. The tests are `AlertBacklogTest`'s two.

**Still open.** I ran the tester's script with alerts on for its 32 large queries, on three busy cores. Before the fix, the older query's events were 28 s late at once. After it, they took under 0.6 s for 15 windows in one run and 11 in another, and then fell behind, by 36 s after 90 s. I did not trace that. My guess is that a reader drops out of a feed's 32 MiB, and then scans the store, where the alerter unpacks each large result only to pass it.

One cause is shown: the feed unpacks results in their order, so a small one waits for the large ones before it (`AlertBacklogTest.KnownBugUnpackingALargeResultDelaysNoOtherQuerysAlerts`). A fix would have the feed hand on large results still packed, which changes all of its readers. It was not tried.

**Cost.** `status` and the metrics show a large result a moment later. If 256 MB of them wait, the oldest are left out of those figures. Alerts leave out none.

**Test.** `AlerterTest.ALargeResultIsReadOffTheEventLoop`, `BoardFeederTest.ALargeResultHoldsUpNeitherTheLoopNorSmallOnes`.
