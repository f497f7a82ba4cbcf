# Long labels exhausted the memory of every planner

**Found by** the independent model tester `stress`.

**How it showed.** With 16 labels of 1,024 control characters, each query made 100 MB of events a window.

**Cause.** Every event repeats the labels, and nothing limited their size as JSON.

**Fix.** A new query's labels may have 2 KiB in all. Stored queries keep theirs.

**Test.** `Compile.LimitsWhatLabelsAddToEveryEvent`. It failed before the fix.

**Then.** `GET /v1/alerts` built one text of all alerts, and copied it for each client. With 300 queries of 1,000 alerts, another model tester still killed a planner of 2 GiB by one request. A list of over 8 MiB is now compressed as it is made, shared by its clients, and sent in pieces.

A stream's unsent text did not count in the limit on unread replies, and each stream kept two buffers of its largest piece. It now counts, and the buffers are freed. When the room is gone, stalled streams are dropped first, then the token's slow ones, and then the one with the new piece ends. Without the second step, another tester's slow readers starved a fast one. Each resumes from its last id. `LargeRepliesTest` has all these cases.
