# What the store holds

These are the keys in etcd as of 0.8.0, with their bounds and formats.

| key | holds |
|---|---|
| `results/<window>/<query>` | The JSON line, compressed with a checksum, and its commit time. |
| `notices/<window>/<query>/<id>` | A notice, compressed like a result. |
| `events/<window>/<query>` | The alert events that the result caused. Those of notices are under `events/<window>/.<revision>.<query>`. |
| `repeats/<window>/<query>` | For a stretch or a bundle, its first window. |
| `kept/<window>/<query>` | One window's rows for `earlier`, under the last window that reads them. |
| `weights/<window>/all` | The bytes of a window's results and events, so that a new leader need not read them. |
| `cursors/<query>` | The first and last windows committed under the name, across versions and removals. It also holds the last result's price, and whether it was throttled or had rows, so that the next owner schedules the query as the last one did. |
| `tables/<plan>-<hash>/<n>` | A table, in chunks. Later plans inherit it from the one that brought it. Once they drop it, their heads list it among the former tables. |
| `settled` | A window before which every result is committed. |
| `time` | The cluster's time of a moment ago, and when it last leapt ahead. |
| `swept` | In a store that is near its quota, what `settled` was at the last deletion. Results may run 16 windows past it. |
| `revoked/<switch>` | The fingerprint of the switch's only good key, once it has had one revoked. |
| `vacated/<hash>` | An address that a switch had moved from, and that a restore has given it again. |
| `floor` | The window before which results have been deleted, by `retention`. |
| `archive/held/<planner>` | The windows in that planner's archive. |
| `archive/keep` | The agreed `[history] keep`, and which files a lower one still spares. |
| `archive/lineage` | Where history starts, which archived files still count after restores, and which windows those have undone. |

Every kind of key has a bound. The janitor, which is the leading planner's housekeeping, does the deleting unless the table says otherwise.

| keys | bound | deleted |
|---|---|---|
| `results/`, `events/`, `repeats/`, `weights/`, `cursors/` | A quarter of the quota for the first two, and 2 GiB. The others follow those. | Below the floor. |
| `kept/` | A quarter of the quota, which the stream nodes share out (`stream/kept_share.h`). | Once out of reach. A removed query's go sooner if the store is near its quota. |
| `plans/`, `tables/` | A store that is near its quota takes no new query. A plan names at most 10,000 removed queries. | Once their windows are settled. The last 256 former tables stay, as far as they fit in the bound of `changes/`. |
| `changes/` | A sixteenth of what results may take. | By the commit that passes the bound. |
| Requests' receipts | Twelve minutes of requests. | By age. |
| `alerts/state/` | One for each query with open alerts. | By the alerter, when the last one ends. |
| `notices/` | 64 kB each: six for each part of a run, and one for each key that passes a threshold before the close. A store that is near its quota takes none. | By the alerter, once it has judged all results of their window, or else below the floor. |
| `alerts/backlog` | Two windows for each query whose results wait to be judged, as they are large or it has many alerts. Likewise for those that moved only peaks and last values, which a new leader reads again. | By the alerter, when there are none. |
| `tokens/` | 10,000. | Never, so that none comes back. |
| `output-notes/`, `output-noted-at/` | Two keys for each output, with up to 1 MB of refused events, and 300 kB of the labels that an Alertmanager was given. | When a mended URL takes it over. |
| `output-problems/` | One small key for each output. | Within an hour of its removal. |
| `webhooks/`, `discards/`, `revoked/`, `vacated/`, `archive/` | One small key for each output, discard, revoked switch, undone move or planner that an operator has ever made. | Never. |

After an outage, one record can stand for many results. A *stretch* is a run of windows that no switch holds any more, and a *bundle* is 3 to 100 consecutive results of one query.

Each value but a weight starts with a format version: 2 for a stretch's result, 3 for kept rows and both keys of a bundle, 4 for the stretch of a query with `every`, and otherwise 1. A bundle's lines are joined by newlines.

A plan is stored in four parts. Switches read its program, and stream nodes also read how to run each query. Those two are stored as patches on the plan
before as well, which is all that most nodes read. Only planners read the other two: the queries' text, and the loads and room that the plan was decided from.
