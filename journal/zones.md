# Zones

**Problem.** The manual asked for stream nodes, planners and etcd within a few milliseconds, and promised results on time only while at most two stream nodes failed.
So the core lay in one data centre, and went with it.

**Decision.** The cluster file names each host's zone. A stream node tells the planners its own, and the plan holds it, as all nodes must agree on the line of succession while their files may differ.
Planners and etcd members are fixed by the file, so theirs stay there.

| option | against |
|---|---|
| A node's id decides its zone | It holds only until a node is added or removed. |
| `node add --zone` | A second source, which could disagree with the file. |
| A ring for each owner, with all other zones first | Nodes move up past failed ones by pinging their neighbours in the one ring. Only the line's start moved instead. |

## What each part gains

The wrong guess was that failover would need much work. It already passed over any number of dead nodes. These are 200 seeds of `src/sim/zones_test.cc`, with 36,933 results,
before that test gave each node a share that covers its pings:

| | committed after 3.5 s | `throttled` | broken promises |
|---|---|---|---|
| no zone is lost, only the store's leader | 57 | 195 | 0 |
| nodes know no zones | 114 | 274 | 1 |
| the first successor is in another zone | 108 | 281 | 1 |
| and two failed nodes have their whole zone shunned | 94 | 273 | 0 |

The gains are small, and within what other seeds might give. The last rule is kept for a case that the trace of a failing seed showed: a part was offered to three lost nodes in turn, at 0.45 s each.
That seed also found [a bug](bugs/returning-node-blames-switches.md). The other broken promise was a throttled canary, with a share of 335 tuples on 24 nodes.

## On the wall clock

`faults run zones-full`, once with the last rule and once without, at three runnable processes to a core. All nodes were 30 ms apart. These are the surge's results, as the first watcher got them.

| | exact, % | p99, s | worst, s | without the rule |
|---|---|---|---|---|
| all zones up | 90.0 | 4.02 | 4.58 | 88.4, 3.95, 5.50 |
| within a window of a loss | 87.8 | 4.18 | 4.59 | 89.3, 4.13, 4.88 |
| a zone down | 88.5 | 3.88 | 4.72 | 88.7, 3.54, 4.74 |

Neither had a wrong or missing result, and neither passed. The one without the rule had one `deadline`. The other was late at the watcher that changes planners, in two ways:

- A planner that had just come back [held it up](bugs/returned-planner-holds-readers.md).
- It moved to the lost planner 3.8 s after a close, waited its 2 s, and took 0.22 s to connect to the next. No run that ends at 4 s can be on time for such a client.
  So the manual now tells it to wait 1 s. The test's watchers did too, [which was undone](bugs/zone-test-margins.md). Runs could end sooner instead, which would cost every heavy query tuples in every window.

A third run, on another seed, was late in two ways too: by what was left of the first, and by [a stall of the store](bugs/removal-stalls-store.md) 20 s into a cut.
With both mended, every promise held on that seed. In the surge, 91.1% of results were exact with all zones up and 89.9% with one down, and the latest reached a watcher after 5.49 s.

## Left open

- [80 ms between zones](bugs/far-nodes.md).
- Only the command `status` judges the zones. The API, the page and the metrics do not.
- An etcd member that was away for about 20 s rejoins as a learner. That took 5 to 27 s here, and no second zone can be lost meanwhile.

## Details as built in 0.8.0

### What a loss does, and where it shows

When a zone is lost, its queries spread evenly over the other stream nodes. Its switches are missing from results, like any switch that is down.

At a planner that started with the zones in its file, `GET /v1/status` has the same under `health`, the web page names each zone that the cluster cannot lose, and `needlepoint_survives_zone_loss` is 0 for it.
