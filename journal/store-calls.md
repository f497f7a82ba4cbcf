# What a commit costs

**Problem.** On many hosts a typical result waited 38 ms for its commit, against a limit of 5, and etcd was the first thing to fill a host. A window's 500 results come within some 50 ms, so they queue for its CPU.

`commit_bench` has 64 clients commit a window's results to three members over TLS, while three planners watch. These are three alternate runs on an idle host of 32 cores, whose disk was synced.

| 500 results within 50 ms | committed, p50 ms | at a planner, p50; p99 ms | etcd's CPU a window, ms |
|---|---|---|---|
| JSON gateway, four transactions in flight for each node, as before | 35 to 39 | 72 to 84; 96 to 142 | 1,354 to 1,454 |
| One in flight, alone | 27 to 29 | 53 to 56; 80 to 233 | 925 to 952 |
| gRPC, alone | 23 to 34 | 50 to 62; 82 to 97 | 644 to 738 |
| **Both** | **18 to 26** | **33 to 37; 54 to 60** | **507 to 559** |
| 2,000 results within 200 ms, one in flight: the gateway | 35 to 53 | 116 to 144; 207 to 213 | 3,256 to 3,426 |
| The same by gRPC | 28 to 37 | 36 to 41; 83 to 105 | 1,913 to 1,990 |

**Choice.** Both. A node's second transaction leaves early only if its first has been out for 0.1 s, so that one lost packet does not hold all its results.
With real nodes, 2,000 light queries and a busy host, `bench/store_outage.py --outage 0` gave 0.38 cores for each member before and 0.22 after, in one run each. The median result took 0.25 and 0.18 s. An idle member fell only from 0.115 to 0.099 cores.

## gRPC without its library

gRPC's C++ library has its own threads, sockets and TLS. The client's rules for slow and lost members rest on [what the kernel knows of each connection](slow-store.md), so they would have been lost.
`HttpClient` now speaks HTTP/2 through nghttp2, with the same pool, and still has one call on a connection at a time. So a large read cannot hold up a renewal, and a watch cannot starve, as it can in etcd 3.4.23 beside large reads. The guards' rare calls stay on the gateway.

## What stands in the way

A profile of the members has a third of their time in applying transactions, which one thread does. Half of that copies the buffer of unsynced writes, which etcd 3.4 does for each transaction, and a further quarter of the whole collects garbage.

| option | numbers | verdict |
|---|---|---|
| `GOGC=400` | 298 and 306 ms a window, against 305 and 352, on a busy host | Within the noise, for up to 2.5 times the heap. |
| A smaller buffer, by syncing the database more often | not run | Each sync stops the applying, for as long as the disk takes. |
| Stop successors' polling | Each node reads its few cursors every 0.4 s while a result is overdue. That is 160 small reads a second, for an estimated tenth of a core. | Not built. It would add a rule to takeovers, and delays no commit of a window that is on time. |
| Fewer transactions still, through one node that commits for all | not built | It adds a hop, and a node whose loss holds every result. |
