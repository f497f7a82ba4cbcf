# A backlog's results share keys

**Problem.** Five minutes without the store leave 2,000 queries with 200,000 results, and each was a key. A query's results are committed in order, so no live result comes before its backlog is stored.
[An earlier run](bugs/backlog-stalls.md) took 108 s for that. The aim was 20 s, with two cores for each member of etcd.

| option | verdict |
|---|---|
| One block and one cursor for each stream node | A trial cut etcd's CPU tenfold. But a query that moves could then commit out of order. Not built. |
| Commit live results before the backlog | It breaks the promise of window order. |
| gRPC in place of etcd's JSON gateway | About half of etcd's CPU is in the gateway, so it would gain a factor of two at most. Not built. |
| Wait 30 ms to fill transactions | It would add to every delivery, and does nothing for a backlog, whose transactions are full. A member uses 0.28 to 0.32 cores at 2,000 queries, so it is not needed. |
| Store a query's consecutive results under the last one's key | Chosen. The cursor, its compare-and-swap and the plan's fence stay as they are, and readers already expand stretches in the same way. |

## Measured

`bench/store_outage.py`: 2,000 light queries, 64 stream nodes, no TLS, and an outage of 300 s. The builds ran alternately, on a machine that was busy with work of lower priority.
Times are from the command that restarts etcd. No result was missing, out of order or degraded.

| | before (6580bca) | with bundles |
|---|---|---|
| seconds until a whole window reaches a client on time | 42.4, 53.7 | 7.6, 13.1 |
| seconds until `status` is healthy, which includes the alerts | 43.0, 55.0 | 13.9, 13.6 |

The results there are empty. A bundle holds at most 64 kB, so results of over 21 kB gain nothing. The run with 1,000 switches was not repeated.

## What went wrong

- The first benchmark gave 9.7 s without bundles and 5 s with them, so the problem seemed not to exist. It pinned the restarted members only after `up` had returned,
  and by then they had stored half of the backlog on 26 cores. They now start on the members' six cores.
- The alerter took the key of the record that it was reading as the window up to which events are complete. The next query's bundle has that same key, and reaches 99 windows back,
  so its events were stored behind the mark, where a reader would miss them. Within a pass, the mark now stays a bundle's length behind.
- The alerter and the archive shared one option to skip a stretch's earlier windows. The alerter must see each window of a bundle, and the archive must not, or it stores them twice.

Tests found both faults before the change landed.

## Details as built in c54366f8

### Backup and restore

A stretch of more than 32 such windows is stored as one record for each query, so live results return within seconds, however old the backup is.
The same holds after a long stop. Over half of today's switches must be up, or half if they have kept running. Clients still get a result for each window, one query's stretch after another. Alerts judge only the last of them.
The stretch uses up none of the retention, so a client that waited it out has that long to read it.

### A failure

Each query catches up by itself, so one that is far behind holds up none that is on time. A window that no switch holds any more gets its
result without a question. A long stretch of them with no change of plan, members or drains is stored once, under its last window, and planners expand it.
Results that have waited for the store share keys in the same way: a *bundle* holds 3 to 100 consecutive results of one query, in at most 64 kB. So the further the store falls behind, the less each result costs it.
