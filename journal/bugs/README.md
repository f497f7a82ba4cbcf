# Bugs

Each file here records one bug: how it showed, its cause, and what was tried. **The bugs below are open or partly open, and all others are fixed,** though a file may name a limit of its fix.
A title describes the bug as it was found, so what is left is often much less. [Known issues](../../docs/known-issues.md) says what a user can still meet. `grep -m1 '^# ' journal/bugs/*` lists every title.

## Wrong answers

- [Transit between two live switches counted twice, in exact results](live-transit-counts-twice.md)
- [Live transit with an uneven delay counts twice](queued-transit-counts-twice.md)
- [Live transit early in a long window counted twice](transit-early-in-long-window.md)
- [Wrong clocks, translation and fast floods hid transit between two captures](steady-delay-shows-transit.md)
- [A member's capture that was changed by hand was not compared](edited-capture-not-compared.md)
- [A flood that ignored its victim's segment size had no row](small-mss-hides-flood.md)
- [A mirror that cut frames gave a tenth of the bytes as exact](cut-mirror-undercounts.md)
- [An upgrade gave a moved switch a new key, and `previous` read 0](upgrade-rekeys-moved-switch.md)
- [Drops that a capture does not record leave its windows exact](drops-not-recorded.md)
- [No packets was taken for no traffic](no-packets-taken-for-no-traffic.md)
- [The host's own filters dropped frames below a live tunnel or bridge unseen](filters-below-an-interface.md)
- [An XDP program that came and went between two looks dropped frames unseen](brief-xdp-program-unseen.md)
- [Pieces with common dated names became a switch each](dated-names.md)
- [A stray quote in a table swallowed the next rows](stray-quote-swallows-rows.md)
- [A limit of `10,000` in a table was read as 10](surplus-comma-shifts-cells.md)
- [Ditto marks and some networks without lengths were misread](more-tables-misread.md)
- [Ranges under unusual headings matched one address each](unmarked-ranges.md)
- [After a restore, the past lacked a switch that had joined since the backup](restore-drops-switch-from-past.md)
- [A silent line card's flood was ruled out](silent-line-card-clears-alert.md)
- [Transit counts twice during the upgrade from 0.8.0](upgrade-hides-transit.md)
- [A doubled mirror was exact if its copies were late, or in a flood](late-live-copies.md)
- [The wider range won in a table with several keys](ranges-beside-another-key.md)

## Lost data

- [One flipped bit on one etcd disk spreads to all three](damaged-disk-spreads.md)
- [Windows were lost while no planner could archive](stalled-archive.md)
- [A restore during an upgrade hid the history since the backup](restore-in-upgrade-hides-history.md)
- [An event that a webhook refused for a second was lost](refused-event-skipped.md)
- [In an upgrade, a refused start came after its end](upgrade-posts-start-after-end.md)
- [One failed write after a restore leaves PostgreSQL's future rows](database-blip-keeps-future-rows.md)
- [`query add` and `apply` overwrote another operator's edit without a word](add-overwrites-edit.md)
- [A flipped bit in a cursor makes one etcd member acknowledge a change alone](flipped-cursor-loses-change.md)

## Attacks that raise no alert, or the wrong one

- [An attack beside a surge raised no alert](attack-beside-a-surge.md)
- [On a short budget, a switch's restart muted a query with `previous`](restart-mutes-suspects.md)
- [A hundred packets in each window hid a flood](few-twins-hide-flood.md)
- [A drain that only the past holds ends an alert as `cleared`](past-drain-clears-alert.md)
- [Alerts in doubt filled the limit, and new attacks went unnamed](alerts-in-doubt-fill-the-limit.md)
- [Past 1,000 alerts, no event said who the other victims were](shared-alert-names-nobody.md)
- [After a wide attack, a restore fired an ended alert again](restore-after-many-ends.md)
- [The revised `held_connections` missed connections that opened in its window](held-connections-misses-slowloris.md)
- [The example blocker gives a group's small victim another's rule](blocker-gives-victim-anothers-rule.md)
- [A total by customer never alerted before the close](customer-totals-never-early.md)
- [A sum by customer had no upper bound beside a router](usage-by-customer-unbounded.md)
- [Noticed transit mutes a flood that is spread over switches](transit-mutes-spread-flood.md)

## Stops and crashes

- [A zone that lost its links one by one took the store with it](zone-lost-link-by-link.md)
- [After two failures close together, the store waits](two-store-failures.md)
- [A switch that was out at the backup stayed out after the restore](restore-strands-returner.md)
- [Four dry runs with the largest tables took a planner past 3 GB](two-tables-fill-planner.md)

## Late results

- [A large result blocks a planner's event loop](large-result-blocks-planner.md)
- [Results are late when all nodes are far apart](far-nodes.md)
- [The loss of a zone leaves little margin](zone-test-margins.md)
- [Some simulated runs with slow switches name a switch without cause](slow-seeds-name-a-switch.md)
- [A slow switch degraded results that did not name it](slow-switch-unnamed.md)
- [With 1,000 switches and 320 stream nodes, results name healthy switches](clogged-links.md)
- [Live results waited behind a backlog while most switches were down](backlog-while-switches-down.md)
- [Busy stream nodes never worked off a backlog](backlog-collapse.md)

## Starved queries

- [A query that a surge misses is throttled when it changes hands](bystander-throttled-in-takeover.md)
- [A takeover in a surge can cost the successor a light result of its own](takeover-costs-own-result.md)
- [Newcomers took the running queries' slots](newcomers-take-slots.md)
- [A result that only ran out of time said `throttled`](throttled-for-lack-of-time.md)
- [An edit gave a query's reservation away](edit-forfeits-reservation.md)
- [A burst of changes in a surge costs dear results their exactness](full-seed-711.md)
- [The paced pool refuses a burst, and a smaller count as a flood begins](paced-pool-refuses-bursts.md)
- [The planner reserved tuples that the switches' reports take](reservations-ignore-reports.md)
- [`inspect` is refused on switches that an earlier release filled](upgraded-cluster-refuses-inspect.md)
- [Costly queries made results late](many-costly-queries.md)
- [Queries were refused though room was kept for them](kept-room-unused.md)
- [Long queries held their room, and recovered slowly](long-queries-recover-slowly.md)
- [A cluster with zones left no room for the loss of one](spare-zone-off.md)
- [Giving a cluster zones cut its reservations to one node's budget](adding-zones-takes-reservations.md)
- [A switch with larger stages refused the planners' programs](larger-switch-refuses-plans.md)
- [The preview took the largest key's pin in every second window](preview-evicts-largest-pin.md)

## Security

- [A stolen shared key could be ended only with an outage](shared-key-cannot-be-ended.md)
- [A restore brought back revoked tokens](restore-revives-tokens.md)
- [One switch could empty every result by claiming tuples](claimed-count-spends-budget.md)

## Smaller

- [On a very busy machine, the first plan can reach the switches too late](first-plan-comes-late.md)
- [In a spoofed flood, an `affected` entry covers all keys](affected-covers-all-keys.md)
- [A stream node took a tenth more than its share after a cut](over-budget-after-a-cut.md)
- [After a restore, a move to a former host needed two requests](spare-again.md)
- [A token got the answer to another token's request](id-shared-by-tokens.md)
- [`history --key` stopped at a page of other columns](history-key-fails-on-later-page.md)
- [A switch that hears late of its drain is missing from the long window](late-drain-loses-long-window.md)
- [A steady reader of 4 kB a second is cut off](slow-reader-is-cut-off.md)
- [A default route let networks pass as hosts again](default-route-hides-masks.md)
- [A switch that a request moved to another site was missing for good](site-by-request.md)
- [A switch that joined, left or moved had no packets in the open long window](long-window-loses-a-member.md)
- [A change just before its window can name healthy switches](plan-behind-an-election.md)
- [`reference` took hours on a surge whose distinct counts lie near their thresholds](reference-near-thresholds.md)
- [The reference began a new past at every edit](reference-forgets-past-at-edit.md)
- [A key of very many parts crashes the command that reads it](deeply-dotted-key.md)
- [`status` did not warn of the running nodes' certificates](expiry-comes-unwarned.md)
- [One deleted interface stopped the reading of all others](gone-interface-blinds-others.md)
- [A table is refused if a row's prefix is part of another's range, and a retry's advice on sampling can differ](../fourth-independent-check.md#what-was-found)
- [`status` and the log did not say why a switch was missing](status-lacks-the-cause.md)

## Seen once, with no cause found

- [Three failures that were seen once](seen-once.md)
- [`test_changes_outlast_a_restart_with_the_old_file` failed once](membership-test-failed-once.md)
