# Which missing switches keep an alert open

## The problem

While a switch is missing, a certain alert ends as `no_longer_seen` if the others lack its key. That was refused only if the switch went missing just as the key vanished.
Two testers' cases showed that the rule dated outages wrongly in both directions, as a query without alerts remembered none: [an alert ended with its switch](bugs/alert-ends-with-its-switch.md), and [a false suspicion never ended](bugs/false-suspicion-never-ends.md).

## What was chosen

Doubt never counts as absence, except for a switch that was missing before the attack began. One condition replaces two, and drains and removals already worked so. A suspected alert keeps the narrower rule, as an outage is often what causes it.

| where to keep outages while a query has no alert | verdict |
|---|---|
| In the query's stored alerts | A switch that fails or flaps would cost a write for every query. |
| In the notice, as the switches that proved the row | It does nothing for an alert that a result starts, nor for a switch that always loses packets. |
| **In the leader's memory** | It costs no write. A new leader lacks them for one result. |

An outage that cannot be dated counts as old, unless the result lacks a key that a notice proved. The proving switch must then be among the missing.

## What the property test found

`Notices.OnlyEverAddToTheAlerts` feeds the same results with and without notices. It failed three times on code that had passed the testers' scripts.

- A certain alert ended in the first window after its switch was back, while a suspected one waited for the end hold. So a notice could make an alert end sooner. Both now wait.
- If a query's alerts began under a new leader, no later outage could be dated until all had ended.
- A notice of a passed window raised the peak but left the beginning.
