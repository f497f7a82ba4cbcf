# `watch` and `query run` fell behind on slow or long links

**Found by** an independent model tester of the clients. The first two came with [the second stream](late-at-the-client.md).

| script | it showed as | cause | fix | test in `WatcherTest` |
|---|---|---|---|---|
| `spare_stream_clogs` | Results filled 70% of a link, and `watch` was 36 s behind after two minutes. | The second stream was never closed, so all crossed the link twice. | After 3 s with no heartbeat on either, the one that brought less is closed for 30 s. | `OnALinkThatIsNeverQuiet...` |
| `query_run_lags` | With a round trip of 200 ms, each result came 2 s later than the one before. | Each of 8 heartbeats a second made a blocking call. | A second passes between such calls. | `HeartbeatsThatHaveQueuedUp...` |
| `watch_restarts_on_queued_link` | Behind a queue of 1.5 s, one large result was begun again for ever. | A lost packet meant over a second of silence, and any bytes reset the patience. | Each stall in the middle of a line doubles it, up to 8 s. | `AfterAStallInMidResult...` |

**A first try** opened the second stream again at the next heartbeat. That kept `watch` 4 to 5 s behind, where one stream is 2 s behind.

**Cost.** While it has one stream, a planner's failure can cost `watch` 1.75 s, and more after a stall in mid-line.

**The third fix first kept its longer patience for good,** as its reviewer showed (`stall_patience_stays`). Five seconds after the last stall, the streams are now opened again between two lines.
