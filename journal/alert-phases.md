# An alert's phases

## The problem

A stored alert had 23 members, and its state was implied by five of them: `started`, `suspected`, `awaits_row`, `suspect_values` and `end`. Fifteen places tested those, each with its own combination.
Early alerts need one more state, which would have been a sixth flag.

## What was chosen

`delivery/alert.h` has six phases, and `TransitionOf` is one table from a phase and a window's evidence to the next phase and its event. The struct has 15 members.

- The design review proposed five phases. A sixth was needed, as an alert in its start hold must know whether its key was last a suspect. A row then resets its peak.
- `suspect_values` with `suspect_window`, and `end` with `end_window`, are never set together, so they are one member.
- `of_earlier_version` always overrode `behind_drain`, and both were cleared together. They are one ordered value.

## The stored form

| option | for | against |
|---|---|---|
| Store the phase's name from protocol level 3 on | It reads well. | Two writers and two readers, and the level must reach the drain policy, the restore and the rewind, which all write alerts. |
| Keep 0.7.0's names, and leave out each member that has its default | One form. 0.7.0 reads it, as it already gave defaults to missing members. | The phase is stored as flags, which one function maps back. |

The second was chosen. A firing alert now stores 7 members, where it stored 23.

## How it was checked

One small program, which takes a stored state and a result, was linked once with 0.7.0's libraries and once with the new ones. 1,500 random histories of 50 windows ran twice: on 0.7.0 alone,
and with a random one of the two taking each window from what the other had stored. All 37,818 events were equal. Thirty of those steps, with 0.7.0's bytes, are in `src/delivery/testdata/alerts-0.7.0.json`.

## Details as built in 0.8.0

### Ends and holds

A degraded result can leave a key in doubt, and doubt never counts as absence. Such a window starts the end hold again, but not the start hold.

| `reason` | meaning |
|---|---|
| `switch_drained` | The key is absent, but a switch that has been [drained](../docs/operations/members.md#a-switch-that-stays-down) since the alert began, or removed in or after the last window that had the key, may still carry the attack. A drain also counts if `previous` or `earlier` has begun to read it since then. |

An alert goes on under a new version of its query, such as one with an edited table, except in these cases:

| the new version | the alert ends |
|---|---|
| lacks the key for `end_hold`, and has never had it | as `query_changed`, because that version may not look at the victim at all. |
| has other key columns, another `group_alerts_by`, or other looked-up values for the victim | at once, as `regrouped`. The victim's new alert starts after that. |
| adds, changes or drops the label `customer`, or one that any [token](../docs/operations/access.md#limiting-a-token-to-a-label) is limited to | at once, as `relabelled`. The `end` has the old labels, and a new alert has the new ones. |
| has `alerts = "off"` | at once, as `turned_off`, with the old labels. |
