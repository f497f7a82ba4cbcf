# Long labels exhausted the memory of every planner

**Found by** the independent model tester `stress`.

**How it showed.** With 16 labels of 1,024 control characters, each query made 100 MB of events a window.

**Cause.** Every event repeats the labels, and nothing limited their size as JSON.

**Fix.** A new query's labels may have 2 KiB in all. Stored queries keep theirs.

**Test.** `Compile.LimitsWhatLabelsAddToEveryEvent`. It failed before the fix.

**Left.** `GET /v1/alerts` still builds one text of all alerts, in which labels can take 2 MB for each query. With 300 such queries, another model tester still killed a planner of 2 GiB by one request.
