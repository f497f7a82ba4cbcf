# An archive behind the commit

## The problem

Results lived only in etcd, for an hour, and its cap of 2 GiB allowed some hours at most. Reading 22 minutes of one query took 6.9 s, because keys sort by window and a scan visits every query's.
Akvorado and Kentik keep months. The targets were 90 days of Kestrel in 40 GB, which is 31 bytes a result, and a day of one query in a second.

The commit cannot leave etcd: a plan is published only if no later result exists, in the same transaction. But closed windows never change, so copies of them need no consensus.
The design review proposed one SQLite file a day, with batches compressed by window. It had measured 28 bytes a result, or 36 GB.

## The layout

The sample is a real run of `small-storm`, seed 611, with 200 windows, 500 queries (32 network-wide), 200 customers (20 nested), default registers, 4 stream nodes and a budget of 200,000.
It has 99,934 results of 284 bytes. These figures are for the results alone, with zstd.

| a compressed block holds | bytes a result | CPU for 100 windows |
|---|---|---|
| one window of all queries, level 9 | 17.5 | 0.22 s |
| 100 windows of one query | 10.2 | 0.16 s |
| **the same, without `window` and `start`** | **6.5** | **0.10 s** |
| at level 3; at level 19 | 7.7; 5.9 | 0.03 s; 4.4 s |
| with 20 windows; with 200 | 13.5; 5.5 | |
| the chosen blocks as rows of SQLite | 8.0 | |

By window, a day of one query means inflating every query's: 2.6 s for that alone. So blocks are by query.
The product takes 10.1 bytes a result, as it adds the alert events, an index with checksums, and each record's revision. Revisions let a stream's id resume inside the archive.

SQLite would have met the size. Plain files won because nothing is ever updated: a peer's copy and a backup are the file itself, expiry is `unlink`, and a full disk fails one atomic write.
The tests' disk is a map of strings. SQLite was tried for size only. [The table below](#measured) has the product's sizes and read times.

## The rules

**Each planner cuts its own segments.** A shared cut would need a leader, and each planner would then wait for it. Segments may overlap, and a planner publishes only which windows it holds.
The first sketch gave each planner one mark, "archived up to". A planner that lacked old windows could then archive no new ones while their only holder was down. So it holds a set.

**Live results beat history.** The review said that results should be late, never lost, when the archive stalls. But late results raise no alerts.
The store keeps unarchived windows up to its cap, with an alarm, and then deletes. The gap is what lies under the floor and in no planner's set, so nothing else records it.

**No clock ages history.** The store's rule is to expire nothing for one retention after a leap. At 90 days, a restart each month would stop expiry for good.
Limiting the pace of expiry would still lose history under a wrong clock, only slowly. So age is the count of later windows under which a result is stored, and a stretch is one.

**One host's file deletes nothing.** At first any planner expired by its own `keep`. A replaced host with a default file would have cut a year to 90 days on every disk. Two must now agree.

**Restores and `set-time --discard` share one rule, and neither knows of the archive.** Both begin an epoch, and neither rewrites a window under the floor.
So segments of earlier epochs count up to the floor, and the rest is archived again. The list of epochs is in the store, so a planner may sleep through any number.
Keeping the true results from after a backup was tempting. But the store makes other results and events for those windows, and a reader would get two answers.

## Costs

Each planner reads a segment's windows back from etcd, in place of buffering its feed, so it keeps no state between segments.
With 500 queries on 4 switches and the whole cluster on two cores, a segment cost each planner 1.1 s of CPU, and etcd 1.3 s for each planner. That is under 3% of a core in all.
That window's last result came 0.50 s after its close, against a median of 0.27 s and at worst 0.42 s in 185 others.

## What the tests catch

Nine bugs were planted, one at a time.

| planted bug | of the fault test's 40 seeds | other tests |
|---|---|---|
| one copy is enough | 12 | 1 |
| the store does not wait for the archive | 40 | 3 |
| a planner answers before it has caught up | 40 | 1 |
| a stream resumes at the start of its window | 40 | 3 |
| epochs are ignored; no checksums | 0 | 2 each |
| age goes by window numbers; large results are not archived early | 0 | 1 each |
| a repeated result is looked for only in its own window's segment | 0 | none, so one was added |

Three seeds of the fault test at first never read an archive. Its stretches did not let the time pass, so the store rightly deleted nothing. The test now demands answers from archives.
The fuzzer found an [older crash](bugs/zero-byte-in-an-address.md).

## Left open

- `--key` takes 2 s for a day of a query that has rows in every window. A profile shows the JSON library's parsing and freeing. Skipping a second search of the rows gained nothing that could be measured.
  Remembering the verdict for each key cut a day of events from 6.1 s to 2.2 s.
- Catching up costs four calls to the store for each segment. With a whole cluster on one core, the 25,920 segments of 90 days of one query took 711 s.
  The oldest day then read in 0.22 s. Its first 200 windows had expired meanwhile, as they should, which stopped the benchmark: give it fewer than 90 days.
- The 40 GB hold up to 31 bytes a result. Five windows of `kestrel-1000-wide`, 35% degraded, took 124, in blocks too short to compress well. `keep` has no limit in bytes.
- Webhooks and `collect` read only the store.

## Details as built in c54366f8

### How it works

A window is closed once all its results and events are committed, and then it never changes. So each planner archives by itself, without agreeing on anything.
Every 100 windows, it reads the closed ones from the store and writes one **segment**: a file with a compressed block for each query, and an index. It does so sooner if the retention is shorter, or the results are large.
It then records in the store which windows it holds. The leader deletes by those records, and planners find in them what to copy from whom.

### Measured

The results are those of a real run of 200 windows: `small-storm` with Kestrel's 500 queries and 200 customers, on 20 switches. They average 284 bytes, one in eight has rows, and nearly all are exact.
`bench/history.py RESULTS --days N` repeats them to fill a cluster's archive, and checks the results that `history` prints. It needs the target `archive_bench`.
The whole cluster and the client shared one core of a busy Xeon, and the files were in the page cache. Each time is the worst of three.

| | 1 day | 10 days |
|---|---|---|
| results; alert events | 14.4 million; 236,000 | 144 million; 2.4 million |
| size on each planner | 146 MB | 1,458 MB |
| a day of the median query (7 MB), by command; by API | 0.28 s; 0.20 s | 0.20 s; 0.17 s |
| a day of the largest query (30 MB) | 0.46 s; 0.33 s | 0.27 s; 0.30 s |
| all ten days of the median query | | 1.7 s; 1.7 s |
| all ten days of the largest | | 3.8 s; 4.1 s |
| a day of the largest, with `--key` | 2.1 s | 2.0 s |
| a day of all queries' events; with `--key` | 1.9 s; 2.3 s | 1.7 s; 2.6 s |
| two empty disks catch up | 7 s | 41 s |

Ninety days take 13.1 GB at that rate, which is 10 bytes a result. Degraded results take more: five windows of `kestrel-1000-wide`, of which 35% were degraded, took 124 bytes each.

## Details as built in 0.8.0

### Keys, space and failing disks

An event does not list every row that its group has had, so a group's alert is left out only if the group's own key rules your key out. Alerts that are grouped by customer are thus all shown for any address: ask for the customer instead, or look for the address in the query's results. A group's `end` may be shown for any key if its other events lie outside the page or the time that you asked for.

A planner keeps its folder if its place in the cluster file changes. It exits with 2 if the folder is another cluster's.

A lower `keep` takes effect once two planners have restarted with it, and the older history then expires. Its files stay for another week, unless their disk is full, so raising `keep` again in that time brings it back.
`"0s"` turns the archive off, and all of it expires. `run` and `demo` have no archive.
Age is counted in windows that had results at the time, and not by a clock. So a wrong clock expires nothing, and nothing expires while the cluster is down or has no query.

| fault | what happens | what to do |
|---|---|---|
| A planner is down, or returns with an old or empty disk. | It copies what it lacks from the others, which answer for it meanwhile. | Nothing. |
| A file is damaged. | Its checksums fail, so it is renamed to `.damaged` and copied again. | Delete that file when you like. |
| A planner's disk is full, fails, or hangs for 20 s. | `status` says `Planner N cannot archive`. Live results go on. | Make room, or lower `keep`. It then catches up. |
| Fewer than two planners can archive. | The store keeps the windows for longer. After about six minutes, `status` says `Too few planners have archived`. | Bring one back. With 500 queries you have some hours. |
| That lasts until the store is full. | The store deletes its oldest windows to make room for live results. If no disk has them, each planner holds up to 256 MiB of them in memory, and writes them once it can. | The same. Restart planners only one at a time, so that they can copy from each other. |
| That memory is full too. | Further windows are lost, and `status` and `history` name the gap. | The same. |

An archive may share its disk with etcd, so it leaves `store_quota_bytes` free, or nine times its own size if that is less. With 3 GB free, one archive can thus grow to 300 MB.
It leaves at least 384 MiB, and never more than a tenth of the disk. That is its only limit in bytes: it never deletes history within `keep` to make room.
`watch` never skips a lost window silently: it ends with an error, and `--from oldest` starts after the last lost one. That also passes over any single record that the archive lacks because it was [damaged in the store](../docs/operations/store.md#what-it-survives), which `status` then names.

A [backup](../docs/operations/store.md#backup-and-restore) includes the history, unless you pass `--no-history`. Either way, it refuses to replace an earlier backup that is of another store, or that has windows which the planners have lost or cannot give.
`restore --planner` brings back what had left the store at the backup. The last hour before it returns only with a restore of the store.
