# Judging a faulty run from outside

## Which results are owed

The first idea was to let the scenario play its own query changes, as `reference` then gives the truth
directly. But during faults a change starts at whatever window the planner can commit, and the test has
to retry requests itself to learn anything about acknowledgements. So clients make the changes, the
checker replays their verdicts, and the reference evaluates every definition that ran over every window.
That is wasteful: 194 definitions for about 120 running queries took 9 minutes on 8 threads of a busy
machine, for a run of 10. Thresholds come from three factors to keep the number of definitions bounded.

## Whether a failover costs exactness

A result may be degraded for honest reasons, so "a stream node's death costs no exactness" has no truth
to compare with. A second run without faults would have other plans, as changes would land elsewhere.
The test uses canaries, which only a missing switch may degrade, and compares rates for the rest.

In the first ten-minute run no canary suffered from a stream fault. Queries that had been exact for three
windows became degraded 8 times in 2,298 in quiet windows, and 32 times in 3,218 near a stream fault.
That passed the test's limit narrowly. Eight of the 32 were the surge's first window, which happened to
have a fault too. Nearly all the others were `throttled` during the surge, some in queries that the surge
misses. A second run, on later code and another seed, showed no difference: 18 in 2,581 against 23 in
3,240. So failover at peak may cost some exactness, and the test is too blunt to settle it.

The first run compared no burst at all: each fell near a stream or switch fault, and the window was counted
under that. A window now counts under both.

## Cutting one process off on loopback

All nodes have one address. Blocking a node's ports misses the connections that it opens, and reading its
sockets from `/proc` misses new ones. Each node therefore runs under its own group id, and nftables marks
a connection by the group that opened it. That is why the test uses `init` and the role commands, not `up`.

One early run ended with a planner killed by SIGHUP. The cause was the test's: its shell had exited while
the planner was paused in the same process group. Nodes now have their own sessions.

## What it found

- **A woken stream node went over its share**, with 2,009 tuples of 2,000. The headroom covered the steady
  rate of pings, but not those that wait in the socket during a pause. Only the form without cuts showed
  it, where a pause falls early in a window of the surge. Charging old pings to the share would cost
  nothing at other times, but grants made before the pause may already fill it. So the headroom grew, from
  12 to 19 for each peer.
- **A result arrived after 5.96 s** when a planner was cut off from the store. That passed, by luck of
  timing. The planner sends watchers away once a call to the store fails, and the client's patience grows
  to 6 s after a slow spell. A beat that is unanswered for a second now has the same effect.
