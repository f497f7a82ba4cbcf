# Starting a cluster, and talking to etcd

## The first window

Nodes need one timeline and one clock origin, but the first plan takes from milliseconds to many
seconds. An origin written in the cluster file would make the first windows late, or make every start
wait for the worst case. So planner 0 plans first, waits until every node answers a probe, and commits
the first window in the same transaction as the plan. Local runs and deployments share that path.
`run` on a 2,011-packet capture with 32 queries took 0.37 s from start to exit.

## Ports

etcd cannot inherit a listening socket, and a standing cluster must get the same ports after a restart,
when a port in the kernel's outgoing range may have been taken by one of its 12,800 connections. The
launcher therefore binds ports below that range exclusively, and only then sets `SO_REUSEADDR`. Other
launchers cannot take them, and the nodes can still listen.

## Watches

etcd 3.4 catches up a watch that starts in the past only every 100 ms, so a watch outlives a `Wait` and
serves the next one. Requested progress notices can overtake events in 3.4.23 (etcd issue 15220), so
only timed ones are used. They come every 500 ms and double as a heartbeat.

That has two measured costs. When an etcd member was cut off, the results of one moment arrived 1.97 s
after their window's close, which fits the 1.75 s that a watch waits in silence. And in a mostly idle
run with 270 nodes, etcd averaged about half a core.

The first end-to-end run hung: Beast's eager parser keeps reading while a chunked body needs more, so
it never handed over a watch's events. The parser is not eager now.

etcd was the largest user of CPU in a small unpaced run, 6.0 s over 400 windows. `GOGC=400` with
`GOMAXPROCS=4` gave 4.6 s in one try, at half as much memory again, and was not adopted.

## TLS on loopback

etcd's gateway takes JSON in a plain POST and allows any origin, so a web page in the operator's browser
could write to a local cluster's store. Its host and CORS lists do not stop a blind POST. Local clusters
therefore make certificates for etcd alone.

## Details as built in c54366f8

### A standing local cluster

The cluster lives in `--dir`, by default `.needlepoint`. A scenario runs on the wall clock until `down`.
Captures play on their own timestamps, and empty windows follow them.
`up`, `run` and `restore` refuse a folder that holds another cluster or its store. `down` stops and deletes only what is the folder's
own cluster's, and first waits for any `up` that is under way. All four refuse a folder whose `cluster.toml` is from `init`.

Other users of the machine, except root, cannot reach the nodes or read their logs. They need a token for the API.
Only the user who started a cluster can run `up`, `restore` or a local `node add` on it. Root can stop it.
This relies on the kernel option `CONFIG_INET_DIAG`. Without it, a new cluster gets credentials, and
an existing one does not start until you rename `store_credentials` to `credentials` in its file.
etcd always uses TLS, as any web page could otherwise post to it.

### Limits

| | |
|---|---|
| open files, where etcd runs | at least 192, plus 3 for each planner and stream node |
| largest message | 64 MiB |
| queues | 16 MiB for one peer, and 128 MiB for all. Further messages are dropped and sent again. From 64 MiB, a peer that reads nothing for a second is disconnected. |
| connections | two with each node, and 96 to each etcd member. Observers and unidentified callers may each have as many as there are nodes, plus 256. |
| a host's name | is looked up for each connection. If that takes over 50 ms, or gets no answer, its last addresses are used |
| a lost path | is given up after two TCP timeouts, and then dialed about once a second |
| a silent etcd member | is left after about 0.2 s, if another answers. A slow one is waited for. |

## Details as built in 0.8.0

### Keys that the commands write

| key in `[cluster]` | meaning |
|---|---|
| `speed`, `start` | How many times faster than real time a replay runs, and the earliest time for the first window. |
| `timeline` | The ranges of windows to replay, each with `first` and `last`. If it is empty, the cluster follows the wall clock. |
| `lost` | Ranges outside the `timeline` whose packets the captures lack. A query that looks back into one is degraded. |
| `store_credentials` | In a local cluster, the folder of etcd's certificates and the API tokens. |
| `scratch` | The store does not sync its writes. Only `run` sets this. |
| `memory_store` | No etcd runs, and `run` serves the store at its address. Only `run` sets it. |
| `inputs` | The `queries`, `train`, `scenario`, `windows` and `seed` that `init` was given. |

If the file names [outputs](../docs/operations/outputs.md), whose URLs may hold passwords, `init` makes it readable only by its owner.

The first start needs all etcd members and planner 0, which waits up to 60 s for the other nodes.
`--base-port` changes the first port.
Nodes listen on every interface, unless their host is a loopback address. A node exits if another process answers at its address, as when a host is started under the wrong name.
The systemd units run as the user `needlepoint`.

### Replays and states

A paced replay restarts a dead node up to three times. An unpaced one does so only for stream nodes, and fails if another node dies or nothing moves for a minute.

| state in `status` | meaning |
|---|---|
| `up` | It is working. |
| `starting` | It is training, or waiting for the store or the first plan. |
| `no quorum` | An etcd member is waiting for the others, or catching up. |
| `unresponsive` | The process exists and does not answer. |
| `down` | There is no process, or its host does not answer. Its `pid` is `null`. |

Unless `[store] nodes` is set, an unpaced `run` of captures keeps its store in memory.
