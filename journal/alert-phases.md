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
