# The third independent check

A tester who wrote none of the code recorded clients under faults, and tried the new features as a user would. The last commits tested were **3c323c86** on one host, and **f1ad4f35** on many.
No result, alert or answer about the past was wrong, missing, doubled or out of order. One kind of table was misread, which is fixed. A power loss takes a switch's recent recording, and the answers say so. Eight windows had late results, all on an overloaded host.

## The promises

They come from the brief, [results.md](../docs/reference/results.md) and the pages on operations. The checker shares no code with the product.
`reference` gives it plain counts for each switch and window, and the rows of the stock queries. From the counts it works out thresholds, joins, tables, `previous`, `earlier`, `every`, drains and membership.

| promise | outcome |
|---|---|
| Each query has one result for each window, in order, and the same one at every client. | held |
| It comes within two windows, outside an outage. | [eight windows were late](#late-results) |
| It is exact, or its bounds hold the truth, also with a sampled switch. Suspects are the answer on what is known. | held |
| A switch that seals under 2.5 s late costs a light query only time. | held |
| No healthy switch is named. | held, except [in one run](#late-results) on the overloaded host |
| Changes of queries, tables and drains start at the acknowledged boundary. A retry is one change, and one of two racing edits wins. | held |
| An acknowledged query survives, and each change is logged once. | held |
| No stream node takes more than its share, by its own count. | held |
| Each row has a certain alert. A certain alert, early or not, is a true row with lower bounds. An exact peak is the true one, and a cleared key is absent. | held |
| Each event reaches each client once, and the webhook at least once. | held |
| The history and `watch NAME --from` give what was delivered. | held, with [one small exception](#what-was-found) |
| `history --step` and `--percentile` are exact, or their bounds hold the truth. | held |
| A question about the past gets one result for each window, which is exact or has true bounds. | held |
| What 0.7.0 stored opens whole, and its cluster upgrades node by node. | held |

Reservations, admission, starvation, wrong clocks, live interfaces and tokens were not judged. Spoiling a record's early alert, peak, past answer and step made the checker fail each of the four.

## The records

Each run had 6 switches, 6 stream nodes, 3 planners and 3 etcd members, each in a network namespace, for three to four minutes on the wall clock.
The traffic was 5,000 to 40,000 packets a second, with attacks and surges. Beside 51 standing queries, clients made about 30 changes a minute, read the history, and asked about the past.

Up to three faults overlapped. Nodes were killed, paused, cut off in one or both directions, or given thin, far or lossy links, or old or empty disks.
Switches were also slow at the close, drained, removed, added and restarted. Some runs lost a zone or a whole role, or had a sampled switch, a small budget or few registers.

| commit | runs | faults | results | answers about the past |
|---|---|---|---|---|
| two builds from before the recording was merged | 2 | 39 | 7,520 | 95 |
| 041f9bc6 | 7 | 68 | 21,128 | 1,390 |
| 101f009f | 1 | 19 | 3,059 | 183 |
| 3c323c86 | 3 | 53 | 8,821 | 942 |

### Late results

The host had 32 cores, which builds and other tests shared.

| build | load | late | likely cause |
|---|---|---|---|
| before the merge | about 220 | five windows, by up to 6.1 s. A healthy switch was also named in two other windows. | The host. No later run did either to that extent. |
| 041f9bc6 | 85 to 170 | one result in each of two windows, by 0.4 and 0.2 s | In the first, the harness killed six paused nodes by mistake. The second was throttled, with no stream node or etcd member at fault, and is unexplained. The same seed on 101f009f had no late result. |
| 3c323c86 | about 60 | one result, by 0.4 s | An etcd member's link was cut to 2 Mbit/s or less just then. The manual assumes that only switches are far away, but says nothing of a thin link to the store. |

### Many hosts

The same clients ran for three minutes on twelve virtual hosts, on **f1ad4f35**, with one sampled switch and no added delay. A zone and two switches lost power for 18 s.
Another zone and a switch were then cut off for 25 s, and a further switch lost power for 8 s.

Every promise held, in 3,471 results, 12,098 events and 307 answers about the past. The slowest result took 3.5 s. The power losses [cost those switches their recordings](#what-was-found).

## The upgrade

On 3c323c86, `faults run ample --upgrade-to` from 0.7.0 held every promise. All 2,365 results were exact, and the slowest took 1.1 s.

A cluster of 0.7.0 also stored 34 queries with tables and `every`, 512 results, 370 events, a drain and 19 changes, of which the older part was in the archive.
All read the same after `up` with the new build, and after `restore` of 0.7.0's backup, which only added its own entry to the log of changes.

## The new features

| tried | commit | outcome |
|---|---|---|
| 93 queries about the past, against `reference`, with all packets and with samples | 3c323c86 | All 348 exact results were the truth, and the bounds of 348 sampled ones held it. |
| The past of captures with cut, merged, broken or doubled packets | 041f9bc6 | It equalled the live results, and was degraded in the same windows. |
| Two sFlow routers at 1 in 100 and 1 in 1,000, with lost datagrams, a restart and a killed switch | 041f9bc6 | Live results, steps, percentiles and the past all held the truth. `inspect` gave 24.1% for a true share of 25%. |
| Recordings with flipped bits or deleted files | 041f9bc6 | The next ring answered, or the switch was named as missing. |
| 300 untidy tables against the earlier reader, and four of 200,000 rows | 101f009f | Both read 75 alike and refused the rest, and the large ones were read correctly. |
| About 35 ways to write ranges, 60 nested tables, and 58 variants of two files | 101f009f and earlier | See below. |

## What was found

- **Fixed in 69335d4d.** A table whose key was named for the first of two range columns, as in `by range_start`, matched only each range's first address, with no warning.
- **Open.** The recording is never synced, so a power loss takes what the kernel has not written. The test hosts drop all unsynced writes, and one switch lost at least two minutes. Answers about those windows name the switch as missing, and their bounds hold.
- **Open.** Of two ranges that share a prefix, the narrower should have it. The table is refused instead if the narrower comes later and shares a single address, or is written as a prefix.
- **Open.** An early suspicion's event names the window before its `since_window`, but the history files it under `since_window`. So `history --events --to W` lacks an event whose `window` is W. Adjacent ranges still give each event once.

## Two leads from the last check

**An alert ended when its query was added again at the boundary where it expired.** The checker was wrong. If the request comes in the query's last window, the query counts as a new one, which has [alerts of its own](../docs/operations/alerts.md#alerts).
The old alert ends and the new one starts in the same window. An earlier request keeps the alert.

**Missing switches alone raised the alert without a key.** This did not recur, even with a switch dead for 100 s. Where such an alert began on missing switches, the switches that reported had left keys in doubt too, or the query used a table or samples.
By reading, `FindUnseen` can still raise it for a result that has rows, a missing switch, and otherwise only `refining` keys. That would be a needless suspected alert, and would hide no attack.
