# Busy stream nodes never worked off a backlog

**Found by** a tester, an independent model, as a lead.

**How it showed.** 1,200 queries ran on three stream nodes that shared one core, all exact within 2 s. Then the store was paused for 30 s.
45 s after it came back, five queries in six had still had no result, and the backlog was growing.

**Causes,** in the order found. Each row includes the fixes above it. Each is one run, on a busy machine.

| cause | fix | queries with the outage's first results |
|---|---|---|
| | | 143 and 190 after 45 s |
| Each report searched all runs, and summed their load. A node had up to 4,800 | Look-ups by id, a running sum, and at most 128 late runs at once | 327 after 47 s |
| A call to the store takes dozens of turns of the event loop, and a step of 0.1 s ran between each two: 2.5 s a commit | After a step of over 10 ms the node takes none for a quarter as long, or 40 ms at most | 640 after 32 s |
| Each node saw the others' queries stuck, took them over, and so had three times its work | A node whose own results are late takes over only after 2 s of silence | all after 5 s, and 12 s in a second run; all exact |

**Wrong guess.** That the quadratic searches were the cause: they were two thirds of the profile, and removing them changed little.
At first the limit on late runs let a query begin a later window out of turn, with 1 s to run, which then was degraded and late too.

**Left.** Each step still looks at every open result, and one commit goes out for each step. On a third of a core each, the nodes catch up only slowly after longer faults.
32 s after an outage of 60 s, a sixth of the queries had results; that was before the last rule covered nodes that are slow to answer.
47 s after all three nodes were paused for 30 s, 730 of 1,200 had caught up. On virtual time the node's own thread costs no CPU, so no test shows this, nor the pause between steps.

**Cost.** While a node has a backlog, it takes over from a dead node 1.5 s later, and not at all from one that answers. A step may come 40 ms later on a busy node.

**Tests.** `BacklogTest`. `CatchingUp.KnownBugSoIsOneWithLittle` shows a slow catch-up where the worker threads lack CPU, which virtual time can model. That node keeps up in calm, but its results are late for about 20 s after a pause of 30 s.
