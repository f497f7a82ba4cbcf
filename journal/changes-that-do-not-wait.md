# Changes that do not wait on each other

**Problem.** With 500 queries running under churn, `bench/changes.py` added 1,000 more in 197 s, and a
small change behind them took 256 s. Each query of a batch cost one layout of the whole plan. A lost
race or a missed boundary began again from nothing, in the one queue that every change shares.

**Options.** Cutting a large request into small plans would keep the queue moving, but a request's
changes must start in one window, so it was not built. Forwarding to a leader was set aside in
[changes-by-any-planner.md](changes-by-any-planner.md). What was built keeps one plan for each request,
and takes the slow work out of the queue.

| change | what it gave |
|---|---|
| Price a batch in parallel, try it whole, and search only if it does not fit | Admitting the 1,000 takes 0.5 s in one process. |
| Rehearse a large request on the side, and keep its drafts | 0.15 s in the queue, where one query takes 0.1 s. |
| Price a small request before it joins the queue | A network-wide query held the queue for up to 4 s on the busy machine. |
| Planners take turns | One planner had lost five races in a row, writing a whole plan each time. |
| Followers read the sample ahead of time | The worst small change fell from 2.6 s or more to about 1 s. |
| Remember each prefix's place in the sample | The searches were 45% of a small admission's time. |

**Measured.** 10 switches and 4 stream nodes, on 32 cores with a load average of 60 to 100. The new
figures were taken at `nice -15`, and the old without it. Without it, at a load of 200 to 280 and before
followers read the sample ahead, the new build took 2.4 and 3.3 s for the 1,000.

| | 1,000 queries | small: median, worst | small live after, worst |
|---|---|---|---|
| f68aea8 | 197 s | 0.24 s, 256 s | 94 windows |
| now, sent to the leader | 2.1 s | 0.62 s, 0.80 s | 1.7 windows |
| now, sent to a follower | 2.1 s | 0.46 s, 0.62 s | 1.7 windows |
| now, in a switch so small that 847 are refused | 6.3 s | 0.21 s, 2.0 s | 2.0 windows |

The old median is that of the planners that the large request did not reach, whose plan still had 500
queries. A small change still writes a whole plan, 660 kB for 1,500 queries, which is half its time.

When the switch is full, finding each misfit costs a layout: 21 s for 1,000 queries. So after 64
layouts one misfit speaks for others that need the same tables, and after 128 for all of its
coarseness. A query that is refused in such a batch may fit when it is sent alone.

**Wrong guesses.** Rehearsing small requests one by one stopped them from sharing a plan. Passing over
any planner that held its turn for 0.6 s starved the slow ones: the holder now shows that it is alive.

## Details as built in c54366f8

### Changes

Removed and pruned queries free their room first, and earlier queries in a request get it first. A refused one leaves its old version running, and does not stop the others.
Dry runs, and requests of over 8 queries, do not hold up small changes. A planner stops planning one when its client closes the connection, unless the client sent `Connection: close`.

Without `window`, a request takes effect all at once, at window `from`. That is usually the first boundary at least two thirds of a window away.
It is later if the planner is slow, or if another plan is due within two windows.
