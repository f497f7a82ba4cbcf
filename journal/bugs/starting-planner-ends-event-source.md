# A planner that was starting made a browser give up its stream

**Found by** an independent model tester (connectors), with `starting_planner_ends_event_source`.

**How it showed.** A planner that restarted while the store was away answered an `EventSource` with 503, after which a browser never tries again. `/v1/windows` got 503 too.

**Cause.** Only the full routes marked a call as one that opens a stream.

**Fix.** The early routes mark it too, and list no windows. It costs nothing.

**Tests.** The two `AnswerEarly` tests.
