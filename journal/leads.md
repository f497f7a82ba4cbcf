# Verdicts on the leads

Models that read release 0.5.0 left 23 leads: things seen once, or only read. This is what became of each.

| | lead | verdict |
|---|---|---|
| 1 | `--start-alone` may leave two serving stores | True; it is now refused while another member serves. [Restore](bugs/restore-undone.md) |
| 2 | A node that was long cut off commits under an old plan | True in a unit test; [fixed](bugs/stale-plan-guard.md) |
| 3 | A lone stream node that is ahead commits early | True; [fixed](bugs/stream-clock-behind.md), and [again](bugs/host-clock-ahead.md) |
| 4 | `--prune` over a dangling link or `.NPQ` | True; [fixed](bugs/prune-dangling-link.md) |
| 5 | `--prune` on full switches removes the old and refuses the new | True; [fixed](bugs/prune-refuses-renamed.md), also [with `window`](bugs/scheduled-query-changes.md) |
| 6 | A gap in the captures deletes fresh results | True; [fixed](bugs/gap-uses-up-retention.md) |
| 7 | A webhook's event is skipped; no `update` from 0 | Both true; fixed ([one](bugs/webhook-skips-after-outage.md), [other](bugs/update-from-zero.md)) |
| 8 | A scheduled removal drops metrics and frees the name | True; fixed ([metrics](bugs/scheduled-removal-metrics.md), [name](bugs/scheduled-query-changes.md)) |
| 9 | Nanoseconds under the microsecond magic | True; such a file is refused |
| 10 | `len(payload)` differs from tshark | No bug: tshark shows no payload for those packets |
| 11 | Two hosts under one stream id | True; [fixed](bugs/stream-ids.md) |
| 12 | A planner that hears nobody skips its clock check | True in a unit test; [fixed](bugs/unwitnessed-clock.md) |
| 13 | Lagging alerts block deletion; bytes are undercounted after a restart | Both true, and [fixed](bugs/cap-after-restart.md) |
| 14 | A kill while pairing, or a full disk, blocks a start | Both true; fixed ([pairing](bugs/pair-deadlock.md), [disk](bugs/full-partner.md)) |
| 15 | An owner names a switch that only it cannot reach | True; [fixed](bugs/one-switch-out-of-reach.md) |
| 16 | Reports over 64 MiB are dropped | True with more agent memory than the default; [fixed](bugs/report-too-large.md) |
| 17 | `prune` is quadratic | True; see [its file](bugs/prune-is-quadratic.md) |
| 18 | Stream id 16383 uses up all ids | True; [fixed](bugs/last-stream-id.md) |
| 19 | Hour-long windows replay slowly; grouping by a value takes gigabytes | The first is true: three throttled windows took 105 s, as the virtual clock moves 40 ms a step. Nothing was wrong or late, so only the manual changed. The second did not show with 20,000 keys a window: 33 MB in the launcher, and the stream nodes were not measured. [Runs now have a bound](bugs/costly-join-stops-all.md) |
| 20 | A frame from the future blocks the ring | True in a unit test; [fixed](bugs/frame-from-the-future.md) |
| 21 | `collect` past the retention; a large request at a silent planner | Both true; fixed ([`collect`](bugs/collect-past-retention.md); the client probes the planner) |
| 22 | A slow catch-up; "Address already in use" | The catch-up is [fixed](bugs/old-backup-backlog.md). A tester traced the address to an overlap of ports, and it was not seen again in 152 faults of the store |
| 23 | A config of only a mark; a link to a sibling folder; ids in bytes | All true; the first two are [fixed](bugs/files-as-saved.md), and the API's description now says bytes |

Later testers left these.

| lead | verdict |
|---|---|
| Drained switches vote on clocks, and count towards "most switches" | Both true on virtual time; [fixed](bugs/drained-witnesses.md) |
| With one switch, a stream node's drifting clock is never doubted | True. One peer now decides it. If all stream nodes drift together, [nothing can](bugs/drained-witnesses.md) |
| `previous` is late or throttled after most switches are removed | True on virtual time: 5.3 s, and `throttled`; [fixed](bugs/drained-witnesses.md) |
| `watch` removes duplicates by count, not by position | No bug, by reading: each record is written once and deleted only with its whole window, so two streams from one position give a query the same lines. A tester's 24 faults of planners gave no gap or repeat |
| Two processes can run under one stream id | True after an entry is deleted from the file; [fixed](bugs/tidied-stream-list.md). Results stayed exact meanwhile |
| A scheduled join without `site` is made at once; HTTP/1.0 gets chunks; `query run` gives up under faults | All true; fixed ([join](bugs/scheduled-join-at-once.md), [chunks](bugs/http-10-chunks.md), [`query run`](bugs/query-run-gives-up.md)) |
| A drain outlasts a scheduled removal and return | True by reading, and left: results name the switch and `status` shows the drain. Ending it would undrain a switch whose removal is then called off |
| `why` refuses an empty key | No bug: `column=` asks for the empty text |
| `query run -e 'query x {…}'` does not turn alerts off | True by reading, and left: a whole query has the labels that it was given |
| A join within the work limit takes 2 to 5 s and up to 1 GB while a switch is down | True. It is [no longer late](bugs/many-costly-queries.md), and takes as much time and memory |
| With 1,200 queries on three starved nodes, a backlog was still there 70 s after an outage | True; mostly fixed, [for long outages](bugs/backlog-stalls.md) and [for busy nodes](bugs/backlog-collapse.md) |
| With no query left, results outlive the retention; an upgrade may drop a query that is about to end | Both true; fixed ([retention](bugs/idle-retention.md), [upgrade](bugs/upgrade-drops-ending-query.md)) |
| `IsSwollen` counts a learner; `--trust-disk` writes its epoch late | Both true; fixed ([learner](bugs/stalled-backup.md), [epoch](bugs/late-epoch.md)) |
| An edit of a threshold may cost a first plan's query its room for a surge | Seen once, and perhaps noise. Only a change of labels carries that room over. Not looked into |
| Ten nodes that reach exactly half of the switches keep their queries from six that reach all | True on virtual time, for any switches that four neighbours lose; [fixed](bugs/one-switch-out-of-reach.md) |
| `/v1/status` misses stream nodes that the certificate does not name; a site given by request, against the file's, leaves a switch missing | Both true; fixed ([certificate](bugs/unnamed-stream-host.md), [site](bugs/site-by-request.md)) |
| `undrain` of one good switch times out, and does not say why, if both in service are 5 s off | True. The refusal is right, and [now says why](bugs/refusal-untold.md) |
| A site that is edited away and back while a removal is scheduled, or after a restore, is ignored | Seen once each. Not looked into |
| A stream node's death just as the store returns slows the catch-up, from 8.5 s to 22.8 s | One run each, under load. A node with late results takes over only from silent peers. Not looked into |
| A kill 5 s after the close makes an overloaded node's joins late | Seen in 2 of 5 runs. Not looked into |
| Reservations that shrink when a stream node leaves may not grow back; a relabel that races a replan is admitted as a newcomer | Both true; fixed ([reservations](bugs/reservations-stay-small.md), unless the return is scheduled; [relabel](bugs/relabel-races-replan.md)) |
| A first start stalls if each switch's file lists only itself; a switch that was renamed and moved since a backup leaves its old name missing | Seen twice, and once. Not looked into |
| The page may never load below 1 Mbit/s, and its stream has no timeout; `query_value` ranks by the first value, not by `top`'s | The last two are true; fixed ([stream](bugs/page-silent-stream.md), [`query_value`](bugs/metrics-first-value.md)). The first was not looked into |
| A crowded store may refuse a `--prune` that only removes | True; [fixed](bugs/crowded-prune.md) |

The testers of the release's last changes left these. None was looked into.

| lead | how sure |
|---|---|
| If `[switch]` limits are lowered until the queries no longer fit, every result is `switch_missing`, and only the logs say why | Seen once |
| A store that was near its quota never logged that it had room again; a restore waits for all three members, and the manual has no recipe for a lost host | Seen once each |
| A new switch host on an upgraded cluster stays `down` until `certs` is run, and no log says why | Seen once |
| On a crowded store, `apply --prune` gave a scheduled query a new version | Seen once; `AddsQuery` ignores its first window |
| With two of six stream nodes dead in a surge, a query that the surge misses was degraded for two windows | Seen once |
| A webhook's 200 with an absurd `Content-Length` is retried; `why` cannot take an empty text as its only key | Seen once, and twice |
| A capture that is kept beside its own `editcap` pieces counts a flood of equal packets twice | Seen once; it is [a bridge's case](bugs/bridge-in-one-interface.md) |
| A live switch ignores `rx_length_errors` and `rx_crc_errors`; a fast stream node may be confirmed by one switch on its own host | Only read |
| A stream node with 24 to 80 costly joins peaks at 2.1 to 3.3 GB | Measured; 2.4 to 2.8 GB before it had more threads |

## Leads on the store, restores, members and history

Models that read or tested 0.6.0 left these. "By reading" means that the verdict was not run.

| lead | verdict |
|---|---|
| One unreadable record stops a whole service | True; [fixed](bugs/one-damaged-record-stops-all.md). That `history` then names no gap is reproduced, and open. |
| Housekeeping fails silently | True; [fixed](bugs/housekeeping-fails-silently.md) |
| The catalog grows for ever | True; [fixed](bugs/removed-names-pile-up.md) |
| `repeats/` is read with no limit | True; [fixed](bugs/repeats-read-whole.md) |
| An unreadable list lets a revoked token return | Reproduced; [fixed](bugs/restore-revives-tokens.md) |
| Nodes disagree on their shares of the budget | True; [fixed](bugs/budget-mismatch.md) |
| `why` answers about the past by today's plan | True; fixed for [keys](bugs/why-refuses-key-after-edit.md) and [windows](bugs/why-answers-for-another-window.md) |
| A segment that cannot be opened counts as a copy; a new planner cannot say that copies are too few; `--to` hides a lost long result | All three reproduced; [fixed](bugs/history-seems-safer-than-it-is.md) |
| A full archive leaves a guard too little room to start | True by reading. It now leaves 384 MiB, but still only a tenth of a smaller disk, which is too little under 1.9 GB. |
| `backup` replaces the last copy of the history | True; [fixed](bugs/backup-replaces-last-copy.md) |
| `restore --planner` lacks the backup's last hour | True by reading, and left. The file keeps that hour for a whole restore, as the manual now says. |
| A lost stretch's earlier windows are not in `lost` | True by reading, and left. Those results were blank, and the gap after them is named. |
| After an old backup is restored, windows that have expired since count as lost | True by reading, and left. They are gone, and `restore --planner` brings them back from that backup. |
| A restore waits for a host that is gone | True, as the tester saw. The manual now gives the step that worked. |
| A read-only disk keeps two sound ones waiting | No longer so: `test_a_read_only_disk_holds_nobody_up` |
| A crowded store never logs that it has room again | False by reading: it logs "the store takes results again", under 80% of the quota. |
| On a crowded store, `apply --prune` gives a scheduled query a new version | Not run. It can cost one plan's room, and no answer. |
| The guards against two of etcd's faults met only scripted members | Still so |
| A switch that was renamed and moved since a backup leaves its old name missing | True by reading. Results name it, and the manual asks for `node add`. |
| A site that is edited away and back is ignored | True by reading for a switch whose site a request gave, by the rule of [that fix](bugs/site-by-request.md). Not run. |
| A drain outlasts a scheduled removal and return | True by reading, and left. Results name the switch under `drained`. |
| A first start takes 72 s if each switch's file lists only itself | The tester saw it, and it is left. It costs only that time. |
| A new switch on an upgraded cluster stays `down` until `certs` is run | Not run. A switch without its key exits and names the command, as `KeysTest` shows. |
| The level rises under a switch that is still to leave | True; [fixed](bugs/upgrade-kills-leaving-switch.md) |
| A switch's key can undo its own removal by saying that it returns | True by reading, and left. It takes a changed program, and `node revoke` stops it. |
| A revoked switch still votes in `set-time` | True by reading, and left. It takes a changed program, and an operator whose own clock is wrong. |
| `node restart` starts the old release if a symbolic link was turned | True by reading, and left. Replace the file itself. |
| An old `watch` ends in an upgrade; an empty `group_alerts_by` ends alerts as `cleared`; connections outlast their certificates; a larger model of switch refuses the plan | Not run |

## Leads on 0.7.0

Model testers and the models that made the fixes left these. None has a verdict.

**Seen, but not explained**

- With 400,000 bits a stage, seeds 2000135 and 2000444 of the simulator had refusals for want of registers. Those seeds were given more, and the refusals may have been needless.
- Four of 159 timed faults gave results after 6.3 to 16.2 s, all with the store's leader failing on an overloaded machine. Two of those clusters then seemed stuck, and their logs were not kept. None of 51 further tries was late.
- A table of 19 MB, compressed, could not be added under a quota of 64 MiB.
- A stored query with the label `inspect_one_in` survives the upgrade, but fails when the queries are planned afresh.
- A join of hosts to their prefixes took 6.5 s with two switches mute in a surge. Three cuts of a zone gave 6 to 9 s on busy cores, and none of 30 did with less load.
- One of three runs with an election among far nodes gave 6.56 s.
- A table that is cut off inside its last cell reads as whole.

**By reading**

- After stream nodes are removed, a query may not regain its reservation if it and the older ones hold 30% of the smaller budget.
- `history --events --key VICTIM` misses alerts that are grouped by customer.
- A new webhook takes over the place of a failing one with its origin that was removed long ago.
- After a restore, an alert whose `start` was archived but whose `end` was not has no end in the history.
- The past of a version that has left the plan may be swept while it still owes results.
- Merged parts may lose suspects, and shared reads may go wrong at a switch that missed a plan.
- A `restored` end has the restored labels, which may be another customer's. A query that is removed and added within one window inherits its past.
- One restarted switch may blank a backlog while the others are briefly silent.
- Attacks on one query after another may take reservations as [edits do](bugs/edits-take-reservation.md).
- Planning afresh may drop a query with a scheduled removal, and not list it as failed.
- After going back to 1f5320cc, a revised template with IPv6 `nets` may be compiled for IPv4 alone.
- A rename may clear an alert that is keyed by `switch`. A note of a move that is dated in the future may refuse a move back.
- A cut-off planner serves stale metrics of queries. `init --etcd-hosts A,B` puts a quorum on one disk.
- The blocker takes a key `net` for the victim even if it is a source's.

## Leads on clients, outputs and limits

The independent model testers `clients`, `services`, `limits` and `use` left these. "By reading" means that nothing was run.

| lead | verdict |
|---|---|
| A refused dry run is compiled first; `why` on a large result; one token holds all streams | True; fixed ([dry run](bugs/refused-dry-run-blocks-others.md), [`why`](bugs/why-shuts-out-operators.md), [streams](bugs/customer-token-locks-out-operators.md)) |
| Doubt ends a suspected alert | True; fixed for [a lost switch](bugs/suspected-ends-with-its-switch.md) and for [turns](bugs/turns-flap-suspected-alerts.md) |
| `turned_off` has the new labels; an alert follows its key's first row | True; fixed ([labels](bugs/events-keep-dropped-labels.md), [row](bugs/alert-follows-first-row.md)) |
| `replaces` misses a scheduled removal; a scheduled long change starts early; a retry names a table that is gone | True; fixed ([removal](bugs/replaces-undoes-scheduled-removal.md), [change](bugs/scheduled-long-change-starts-early.md), [retry](bugs/retry-with-table-hash.md)) |
| PostgreSQL: an added column, a publication, a shared search path | True; fixed ([the first two](bugs/postgres-tables-in-use.md), [the path](bugs/postgres-schema-shares-tables.md)) |
| PostgreSQL: a role that may not delete; a discard's scan or one result takes over 60 s | True by reading. The output then fails in `status`, and skips nothing. The manual now names the right |
| PostgreSQL: a failover to an asynchronous standby leaves a hole | True by reading, and left: the database lost what it had confirmed. The history has the rows, and the manual says that they are not written again |
| An output skips what lies before a gap; old labels and "null" at Alertmanager | True; fixed ([gap](bugs/output-skips-kept-history.md), [labels](bugs/alertmanager-keeps-old-labels.md), ["null"](bugs/empty-cell-is-null-label.md)) |
| The blocker keeps an old label, ignores `net`, and leaves its rules on SIGQUIT | True; fixed ([label](bugs/blocker-acts-on-removed-label.md), [`net`](bugs/carpet-bombing-never-blocked.md)). SIGQUIT is now handled like SIGTERM, with no test of its own |
| A switch with an odd name is not missing in the metrics | True; [fixed](bugs/escaped-switch-not-missing.md) |
| A forged segment name moves the expiry; a folder or dangling link named `.segment` stops an archive | Still true by reading, and left. Both need a stray file in the archive's folder |
| `inspect` of jumbo frames may give no rule | True by reading, and left. The blocker inspects again |
| `start_hold` mutes `suddenly_popular` | True by reading: that is what a hold does. The manual now says so |
| A table's edit or first IPv6 prefix clears alerts; no warning of IPv6 in a table | True; fixed ([edit](bugs/table-edit-clears-alert.md), [prefix](bugs/new-key-column-clears-alert.md), [warning](bugs/table-ipv6-unwarned.md)) |
| An undrain may raise `newly_popular` alerts; `held_connections` over IPv6; missing warnings of `query check`; control characters in `status` and `watch --json`; GoBGP and IPv4-mapped prefixes; etcd 3.5; a webhook's absurd `Content-Length`; the page below 1 Mbit/s | Not looked into |

## Verdicts on the leads about time

| lead | verdict |
|---|---|
| Results are late, or the cluster sticks, when the store's leader fails under load | Not reproduced. The leader was killed or paused 19 times, each with a stream node's death, in calm traffic on three cores that also ran the unit tests. No result took over 1.3 s, and every member was up within 4.3 s of its return. |
| Stream nodes that are short of CPU [catch up slowly](bugs/backlog-collapse.md) | In one run, three nodes on one busy core were paused for 30 s, and all 1,200 light queries had made that time up 15 s later. Each step still looks at every open result, so it stays open, without a test. |
| `Rebase` may change a long `previous` query's tables without `former_tables` | True in a unit test, and [fixed](bugs/overtaken-layout-forgets-tables.md). By reading it degraded a result, and we found no wrong answer. |
| The past of a version that has left the plan may be swept while it still owes results | True by reading, but only while the store is near its quota, as the sweeper looks only at the latest plan. Not run, and not fixed. |

## Leads on inputs and tables

| lead | verdict |
|---|---|
| Two switches of a host on one interface; `m0:1,m1` gives both one port; `ports` that name no port with frames | True, and fixed: each is refused or degraded |
| An interface's offloads are checked only when it opens; a port may join and leave a bridge between two looks | No longer true, by reading: `InterfaceWatch` looks each time, and `LinkLosses` hears the kernel's news |
| A renamed `net` column groups IPv6 by /24; `::ffff:` rows match nothing; a file is cut off in its last row | True, and fixed: each is refused |
| Ditto marks, more networks without lengths, and the limit on a cell | True; [fixed](bugs/more-tables-misread.md) |
| Only a table's keys match in any case | True, and left: the error suggests the right name |
| IP over InfiniBand is spared the check on `mtu` | True by reading, and not run |
| `up` just after a live switch is killed finds its port in use; many small pieces replay slowly | Not looked into |

Of 120 variants of two tables, as people and spreadsheets save them, none was misread. Of the 22 public captures, 19 gave the same results or refusal as 1f5320cc, and the other three are [still degraded](capture-copies.md).

## Last leads on the API

| lead | verdict |
|---|---|
| Two tokens' request ids collide, so that one gets the other's answer | Reproduced; [fixed](bugs/id-shared-by-tokens.md) |
| `history --key` loses or repeats a group's events across pages | An event could be lost, as its fate hung on the others of its page; [fixed](bugs/history-key-trusts-largest.md). None is repeated, by reading, as the filter only drops lines |
| A token with two adjacent nets cannot ask about the prefix that they fill | Reproduced; [fixed](bugs/token-adjacent-nets.md) |
| The API's limits lack those on tokens, names, ids and a body's values | True; the manual now lists them |

## Leads on the outputs and the archive

| lead | verdict |
|---|---|
| `NewAlerts::Load` may read an earlier release's file as empty | No bug. No release wrote that file: it came after 1f5320cc. |
| `Subscription::TakeOlder` may pass a damaged stretch's earlier windows without a gap | Half true in a unit test. `history` names them all, and `watch` ends before it gives a later result of that query. But its error named only the stretch's last window, and now names all: `DamageTest.AllTheWindowsOfAStretchAreNamed`. |
| `OutputCursor::TakeOver` may post more again than the manual allows | True by reading, and left: a new URL takes what waited for any that was removed in the last hour, and not only in the same edit. Posting less could lose events, so the manual now says so. A tester then found that it could also post [too little](bugs/slow-hook-loses-backlog.md). |

## Seen once, and not explained

- After an upgrade on a tight budget, five whole queries went from always exact to almost never, while six others recovered. Lack of CPU was not ruled out.
- In one of four recorded runs with outages and windows of 1 s, healthy switches were named for four windows, and a client of events ended 75 windows behind.
- Outage seed 1253 of the suspects' property test fails. `make test` runs the first 300.

## Left untraced

Independent model testers saw each of these once, or found it by reading. None is confirmed or ruled out.

- In two upgrades from 1f5320cc under load, a tester's checker reported 13 and 8 missing results, all after the last planner's upgrade. In one it also reported 11 `exact` results of `earlier` queries that lacked rows, which an edit during the upgrade may explain.
- Alertmanager never notified 12 of 33,703 alerts as firing, in one run with faults.
- `down` during `node restart` left a port listening.
- Edits that needed about 45 tuples were refused with "0 are left", even between surges.
- If two switches are drained in turn, a query on `earlier`'s keys or maximum may give a false certain alert or `cleared`.
- A packet that a switch sees three times gets no mark, so a very long flow of equal packets may pass two switches unnoticed in a long window.
- `speed = 1e-300` overflows a cast in a switch's restart.
