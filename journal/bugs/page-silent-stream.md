# The page's events stopped for good on a silent connection

**Found by** an independent model tester, by reading ([leads](../leads.md)).

**How it showed.** A proxy stopped carrying the page's event stream, and did not close it, as a firewall that forgets a connection does. A new alert was listed as firing,
but its event had not come after 90 s, and the page did not say that it was stale.

**Cause.** The page opens a new stream only when the old one has ended, and the stream had no timeout.

**Fix.** The page ends a stream that has brought no byte for 8 s, and resumes from its last id. A planner sends an id four times a second. A slow link that still carries bytes keeps its stream.

**Test.** `LiveViewTest.test_events_go_on_after_their_connection_falls_silent`, in Chromium against real processes.
