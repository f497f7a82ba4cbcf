# At the brief's size the store went on growing after the retention was reached

**Found by.** An independent model tester (`store_outgrows_retention`): 2,100 light queries, 1 s windows and a retention of 4 minutes, which is about as many results as an hour of 500 queries.

**How it showed.** 188 MB were in use when deletion began, and 243 MB 100 s later, still growing by 0.34 MB a second. One compaction took 6.6 s.

**Cause.** The janitor asked for a compaction every 5 s, and etcd answers as soon as it has queued one. Each walks all keys, so from about 400,000 keys on the queue grew, and space was freed ever later.

**Where the time goes.** etcd walks the keys in batches, and syncs and sleeps 10 ms after each. One member with 600,000 keys of 200 bytes, 20,000 of them dead, while a client writes a hundred times a second. Two runs each, on four cores:

| keys a batch | compaction, s | its CPU, s | median put, ms | slowest put, ms |
|---|---|---|---|---|
| 1,000 (etcd's default) | 8.9, 9.2 | 1.9, 2.0 | 3.7, 3.9 | 25, 33 |
| 5,000 | 2.4, 2.5 | 0.9, 1.1 | 4.6, 5.8 | 51, 24 |
| **10,000** | 1.5, 1.6 | 0.9, 0.9 | 6.5, 6.3 | 40, 54 |
| 50,000 | 0.9, 0.8 | 0.8, 0.8 | 8.9, 10.1 | 75, 58 |

The CPU includes the puts, of which a longer compaction sees more.

**Options.**

| option | verdict |
|---|---|
| Larger batches alone | It moves the limit from 400,000 keys to about 2 million, which a longer retention reaches. |
| Compact once a minute | The same, and a store that is near its quota waits a minute for room. |
| Have the sweep wait for the compaction | Deletion would wait too. The client gives a call up after 12 s at most, and sweeps follow trace time, while compactions do not. |
| Wait at the member that calls go to | A member with a slower disk still queues without end. |
| **One at a time, waiting at each member in turn, with a rest of twice the time taken** | Chosen, with batches of 10,000. Every member's queue is emptied once in three compactions, whatever its speed. |

The pacing is in `EtcdCompactor`, on the wall clock. `Store::Compact` now only says what may go, and has no callback.

**Result.** Three members with 600,000 other keys, under 400 queries with 1 s windows and a retention of 20 s. Both releases ran side by side on four cores, for 260 s:

| | in use at 20 s | at 140 s | at 260 s | a compaction |
|---|---|---|---|---|
| 0.6.0 | 204 MB | 213 MB | 222 MB | 7.9 s, with one asked for every 5 s |
| now | 201 MB | 201 MB | 201 MB | 1.4 s |

With real results in place of the other keys (1,000 queries, 1 s windows, a retention of 450 s), 454,000 keys took 180 MB at 480 s, and 180 MB at 640 s. A compaction took 1 s.

The two parts were not measured apart in a cluster. The first table gives the batches' share, and at this size they suffice.

**The script needs more than four cores.** With four, its 2,100 queries fell behind in all runs, before and after the fix. Results are deleted by the last window that is complete, so deletion fell behind too.
0.6.0 deleted nothing in time in two runs. With the fix the script passed, as a compaction took 1.9 s, but the space in use was still rising at its end. That pass is no evidence, which is why the runs above were made.

**Tests.** `EtcdClientTest.CompactionsGoOneAtATimeAndWaitAtEachMemberInTurn` and `CompactionsPassOverASilentMember`.
