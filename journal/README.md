# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. An entry describes the system as it was then, and [the manual](../docs/README.md) describes it now.
[bugs/](bugs) has one file for each bug, with [a list of the open ones](bugs/README.md), and [trials/](trials) the code of options that were dropped.

## The switch

- [What a switch keeps for a key that it was not told about](cells-with-incumbents.md)
- [Narrower cells](narrow-cells.md)
- [Cells are narrow only where a saturated count decides](cells-that-decide.md)
- [Leased slots](leased-slots.md)
- [Refining by prefix](refining-by-prefix.md)
- [Pinning a flood's victims one window sooner](looking-ahead.md)
- [One rule for all claims on spills](spill-ranks.md)
- [One pool of spills for the whole switch](switch-spill-pool.md)
- [Whole spills for reports](whole-spills.md)
- [What a program takes of a switch](switch-resources.md)
- [Inside the emulator](emulator.md)
- [Making one switch fast](data-plane-speed.md)
- [Where a switch's CPU goes](agent-cpu.md)
- [A cheaper pipeline](narrow-rows.md)
- [Workers that do not wait for each other](update-queues.md)
- [The generator in vectors](generator-in-vectors.md)
- [Fewer steps for a packet](fewer-steps.md)
- [A switch on one shared Zen 4 host](switch-on-one-shared-host.md)
- [How many workers a slice wakes](crew.md)
- [Copies of the rows, and what is left of a packet's cost](row-copies.md)
- [A switch that falls behind, or loses a core](falling-behind.md)
- [From the close to a switch's first answers](close-to-first-answer.md)
- [A switch's work that does not shrink with its traffic](fixed-work.md)

## Distinct counts

- [The bound on a sampled distinct count](sampling-bound.md)
- [Deciding a distinct count near its threshold](close-hosts.md)
- [Distinct counts that a SYN surge floods](flooded-distinct-counts.md)
- [Naming a flood's distinct counts on a short budget](naming-distinct-counts.md)
- [One pool of samples, and a cap for each key](sample-pool.md)
- [Draws for crowded distinct views](draws.md)
- [Bounding a distinct count by the key's packets](packet-bound.md)
- [What `previous` takes from the last run](previous-reuses-proofs.md)

## Stream nodes

- [The stream node](stream-node.md)
- [How a stream node decides what to ask](asking-in-rounds.md)
- [Fewer round trips and fewer tuples for each run](one-round-trip.md)
- [One scheduling rule, and a small reserve](scheduling-rule.md)
- [Credits, shorter requests and slow links](credits.md)
- [Where the tuples went: placing parts, sharing pulls and the worth of rows](rounds.md)
- [What a flood's tuples were wasted on](flood-waste.md)
- [Naming a flood's victims before listing them everywhere](naming-first.md)
- [Letting any query use any node](spreading-queries.md)
- [Reading a hot table once](shared-reads.md)
- [Sharing a stream node in a surge](sharing-a-node.md)
- [Where calm's tuples went](low-thresholds.md)
- [A top list in parts](top-lists.md)
- [Naming a surge's victims](surge.md)
- [The stream node's CPU](stream-cpu.md)
- [From the close to the result](delivery-time.md)
- [One deadline](one-deadline.md)
- [Going on without a slow switch](slow-switches.md)
- [A clean first second](first-second.md)
- [One rule for naming a switch](naming-a-switch.md)
- [A switch is named only with a witness](witnesses-for-blame.md)
- [A round as one object, and fewer rounds](rounds-in-one-object.md)
- [A stream node with a thousand links](thousand-links.md)
- [A thread for a stream node's links](link-thread.md)

## Planning and admission

- [Planner: needs, wants and the solver](planner.md)
- [Splitting a query so that it is cheap](cheap-splits.md)
- [How the planner sizes tables](sizing-rules.md)
- [One admission rule](admission-rule.md)
- [What admission counts](honest-admission.md)
- [What a query gives up when it does not fit](coarse-queries.md)
- [Reserving a quarter of the budget, and running the rest on what is left](fallbacks.md)
- [Pins for a surge, and room that running queries keep](shared-room.md)
- [Recovering when traffic moves](recovery.md)
- [Planning a large request](planning-speed.md)
- [Admission in any order](admission-order.md)
- [Pricing CPU time](cpu-prices.md)
- [Routes and runs for 10,000 customers](direct-routes.md)
- [Four queries for 10,000 customers, all whole](customers-at-full-size.md)

## The language

- [Tables, bands and rates](tables.md)
- [Windows of a query's own](long-windows.md)
- [Rows of earlier windows](earlier.md)

## Failures, members and time

- [Staying exact through a failover](failover-at-peak.md)
- [Why a failover cost results](failures-in-a-surge.md)
- [Zones](zones.md)
- [Members in the plan, and switches off the store](members.md)
- [A key for each switch](switch-keys.md)
- [Restarting a switch without a degraded window](switch-restart.md)
- [Draining a switch that stays down](drain-policy.md)
- [Upgrading one node at a time](rolling-upgrades.md)
- [One time for the cluster](cluster-time.md)
- [The promises that were weakened](weakened-promises.md)

## The store and the control path

- [Starting a cluster, and talking to etcd](starting-a-cluster.md)
- [The control path](control-path.md)
- [Any planner takes changes](changes-by-any-planner.md)
- [Changes that do not wait on each other](changes-that-do-not-wait.md)
- [Not making a slow store slower](slow-store.md)
- [What the store holds](stored-keys.md)
- [What a commit costs](store-calls.md)
- [A backlog's results share keys](bundles.md)
- [Restarting etcd members safely](etcd-disks.md)
- [Outlasting a lost etcd member](lost-members.md)
- [What etcd 3.4.23's known faults do to this store](etcd-known-faults.md)
- [What the code assumes of the software under it](assumptions.md)
- [Checksums on the store's records, and audits of its copies](store-damage.md)

## Results, alerts and access

- [Resuming a stream of results at any planner](resumable-streams.md)
- [An archive behind the commit](archive.md)
- [Suspected alerts](suspected-alerts.md)
- [One alert for one attack](one-alert-for-one-attack.md)
- [Outputs](outputs.md)
- [Inspecting a victim](inspect.md)
- [Webhooks that keep up](webhook-rate.md)
- [History on the page](page-history.md)
- [Named tokens and the log of changes](named-tokens.md)
- [An alert's phases](alert-phases.md)
- [Any number of alerts](any-number-of-alerts.md)
- [Percentiles of a history, ranges in tables, and a watch of one query](history-by-steps.md)
- [One mitigation for a carpet attack](carpet-mitigation.md)
- [Alerts that do not wait for their results](early-alerts.md)
- [Which missing switches keep an alert open](outages-and-alerts.md)
- [Alerts before the close](digests.md)

## Captures and live interfaces

- [What a capture counts](capture-rule.md)
- [Finding copies by a sample that a hash chooses](capture-copies.md)
- [Reading captures](capture-reading.md)
- [What a capture lacks, or has twice](capture-losses.md)
- [One mode for the stream role](replay-time.md)
- [The cost of replaying a capture](replay-speed.md)
- [The rate of a live switch](live-rate.md)
- [When a live switch may say `exact`](vouching-for-a-live-link.md)
- [Mirrors that come in a tunnel](tunnelled-mirrors.md)
- [One check for copies on live interfaces](live-copies.md)
- [Bounds from sampled switches](sampled-bounds.md)
- [Reading sFlow](sflow.md)
- [Accounting for a router's ports and sub-agents](sflow-accounting.md)
- [Questions about the past](recording.md)
- [One judgement of each recorded window](judging-the-recording.md)

## Measuring

- [Counting rules, and the baseline under them](counting-rules.md)
- [The `baseline` commit](baseline.md)
- [The model behind scenarios](traffic-model.md)
- [Generating the Kestrel workload](traffic-generator.md)
- [The outage, mixed and customers scenarios, and the alert scores](new-scenarios.md)
- [Workloads that the planner was not tuned on](unseen-workloads.md)
- [A full-size experiment on one machine](rig.md)
- [The new build at full size](full-size.md)
- [Four billion packets a second on many hosts](real-time.md)
- [1,000 switches and 320 stream nodes on the wall clock](wide-on-many-hosts.md)
- [The surge on the wall clock](surge-on-many-hosts.md)
- [Setting up DuckDB and Flink fairly](peer-benchmarks.md)
- [The runs behind the performance page](published-runs.md)
- [Figures of earlier releases](earlier-figures.md)
- [What the fixes of 0.6.0 cost](cost-of-0.6.0.md)
- [The storm at full size: where the time goes](storm-on-many-hosts.md)
- [The main job at full size again](second-run-on-many-hosts.md)
- [The main job at full size a third time, and 2,000 switches](third-run-on-many-hosts.md)
- [The last runs of 0.8.0 at full size](final-runs.md)
- [A window's timeline](window-timeline.md)

## Checking and building

- [The reference evaluator](reference-evaluator.md)
- [Random trials of the per-window path](property-tests.md)
- [Judging a faulty run from outside](fault-test.md)
- [An independent check of the promises](promise-check.md)
- [The third independent check](third-independent-check.md)
- [The fourth independent check](fourth-independent-check.md)
- [Mixing the newer features with faults](mixed-tests.md)
- [What the fixes for 0.7.0 cost](cost-of-0.7.0.md)
- [The last checks of 0.7.0](checks-of-0.7.0.md)
- [Replaced tests](replaced-tests.md)
- [Every outside bug script, on the final build](bug-scripts.md)
- [Verdicts on the leads](leads.md)
- [The source folders, and the published plan](source-layout.md)
- [The time of a build and of CI](ci-time.md)
- [A manual for operators](manual.md)
- [Review of changed tests, slow switches and early alerts](review-of-slow-switches.md)
- [Review of the last fixes](review-of-the-last-fixes.md)
