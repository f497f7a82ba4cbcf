# A result that one fault had held up was late at a client that met another

**Found by** the fault test on older commits: results came 6.1 to 6.2 s after the close when a site with a planner and stream nodes was cut off.
The manual then promised only the commit within two windows.

**Cause.** A run could end at 5.5 s, and leaving a planner that was silent or had lost the store took up to 1.75 s.

**Ending runs earlier is not enough.** With every run ended at 4 s, 600 simulator seeds passed. But a node can die at 2.8 s, its successor needs 0.65 s
to notice and a second to run, and the planner can fail after that. No deadline leaves room for all of it.

| change | gains |
|---|---|
| `watch` keeps a second stream at another planner, and takes each line from the first that has it. | A planner's failure costs it nothing. |
| A run waits for switches until 4 s, not 4.6 or 5 s. | A client with one stream has time to move. |
| The last moment is 5 s, not 5.2 s. | An election after the latest commit fits in two windows. |
| A run that begins between 4.8 and 5.4 s gets 0.4 s. It used to count as late, and take 2.6 s. | It is degraded and on time. |

Positions at two planners cannot be compared in the middle of a pass, as each mixes the queries in its own way. Each query's lines do come in
one order, so the client counts, by query, how many lines each stream is behind.

**Cost.** A `watch` that has caught up takes two of the planners' streams, and twice the bytes. A backlog is read once. A switch whose first answer would
have come between 4 and 4.6 s now degrades the result. A stream that is never quiet for 0.25 s gets no second one.

**Tests.** `WatcherTest`, `ServerTest.AWatchGetsResultsWithoutWaitingForItsPlannerToMissTheStore` and `TimingTest`. They replace a test
that compared two constants, and demanded that every run end by 4.25 s.
