# Resuming a stream of results at any planner

**Problem.** `watch` must resume with no gap or repeat after a planner crash. Queries commit at their
own pace, so a window number is no position, and the store is compacted every few seconds, so a
revision alone cannot be replayed.

**Options.** These were weighed on paper; only the last was built.

| position | why not |
|---|---|
| the last window of each query | At 2,000 queries it is tens of kB, and a server-sent event carries its id every time. |
| a revision, with a scan of everything kept | A resume reads an hour of results, 600,000 at 500 queries, and cannot tell whether retention took any. |
| a sequence number given by the leader | It puts the planners on the delivery path, with a second write for each result. |
| a revision, a key inside it, and a low window | Chosen. |

Results are written once, so their revisions outlive compaction. The low window comes from the mark
below which every result is committed. It bounds the scan, and comparing it with the retention floor
tells a gap from a quiet stretch. Alert events use the same code, under another prefix.

**Wrong guesses.** The planner first worked out that mark itself, by loading old plans. The stream
nodes already knew it, so that code went. Their mark moves only with commits, which left the alerts of
a cluster's last query open for ever once it was removed; the clock now ends those.

## Details as built in c54366f8

### Streams

Finding that a planner has failed takes up to 1.75 s. So `watch` opens a second stream at another planner once it has caught up, and
prints each line from whichever gives it first. If neither is quiet for 3 s, it spares the link by keeping to one for 30 s.
After a stall in the middle of a line, it waits up to 8 s for a silent planner, until lines have come whole for 5 s. Your own client can do the same, and drop the second result of each query and window.
