# Draining a switch that stays down

**Problem.** One missing switch degrades every result until somebody drains it. With 200 switches, one is down for much of the time.

**Decision.** With `[drain] after`, the leading planner drains a switch after that much silence, and takes it back once it has answered for three windows.
In the simulator, with `after` at four windows, a switch that was down for 17 windows cost six degraded results in place of 18. None was degraded on its return.

**It is off by default.** A switch that is only cut off still forwards traffic, and results would be `exact` without it. So would they in the five or so windows between its return and its
undraining. Each such result names it under `drained`.

## What counts as silence

| option | against |
|---|---|
| The leader has not heard it | A planner that is cut off from a site would drain switches that the stream nodes hear. |
| Results have named it for that long | A switch that only drops packets is named too, and draining it would hide the rest of them. Every planner would parse results in every window. |
| **Both: the leader has not heard it, and the latest results have no packets of it** (chosen) | A switch that reaches planners and no stream node stays missing. |

## How many

The limit counts an operator's drains too, as it bounds how much of the network the results leave out. If the silent switches do not all fit, none is drained: results would stay degraded
anyway, and so wide a failure needs a person. The limit is checked again against the plan that the change builds on, as two planners can both think that they lead.

## Whose drain it is

The catalog lists the policy's drains. A flag in the plan's `Drain` would have changed a stored layout for something that only planners read.
An operator who drains a listed switch takes it off the list, so that it does not return in the middle of a repair.

## The events

| option | against |
|---|---|
| New kinds of event | Every receiver would have to learn them. |
| In the plan's own transaction | Two plans can start in one window, and would write the same key. |
| From the alerter, when it reaches the drain's first window | It sees only the latest plan, which under churn is always a later one. |
| **The alert rules, on a result whose rows are the listed switches** (chosen) | A second transaction, so an event can come a beat after its drain. |

That transaction checks the stored list of announced switches, the latest plan, and that its window has no result yet. The policy makes no further change until it has succeeded.

## Details as built in 0.8.0

### Drains

A query with [`every`](../docs/reference/language.md#longer-windows) still needs the switch for the part of its open window before the drain.

The planners drain a switch that has been wholly silent for `after`, but never one that only loses packets. They take it back once it has answered any planner for three windows with the right time.
