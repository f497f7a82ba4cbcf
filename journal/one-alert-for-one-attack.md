# One alert for one attack

Tried as a new user on call, an attack on 800 victims gave 1,901 alerts. Each `end` repeated the values of the event before it, so nothing said how large or how long the attack had been.

## Grouping

| option | outcome |
|---|---|
| Have the query `reduce` by the prefix a second time. | It works without any change, but the results then lack the victims, and every stock template needs a twin. |
| Leave it to the receiver, as Alertmanager does. | The limit of 1,000 alerts still applies, and an attack that moves among hosts starts and ends alerts all the time. |
| Keep an alert for each key, and a second layer of groups over them. | The same limit, and two sets of holds to explain. |
| Turn each result into one with a row for each group, and judge that by the same rules. | Chosen. Holds, doubt, suspects and outages needed no new case. |

An `affected` entry is cut to the grouping's columns and prefixes, so doubt only grows. Suspects that the bounds rule out are dropped first, or another key's doubt would let them raise an alert.

The setting is a label, because results carry their labels. So the alerts remain a function of the results alone, and any planner derives the same ones.
A result does not say which aggregate made a column, so all values are summed. The five largest rows come with the event for the columns where a sum misleads.

When the grouping changes, the old keys are in no row. They would have ended as `cleared` in the middle of an attack, so they end as `regrouped` at once.

## Peak and last values

These change in most windows, and must survive the leader. Before, a steady attack cost no writes.

| option | outcome |
|---|---|
| Read them from the results when the alert ends. | A day's attack is 28,800 results, and they may have left the store. Every other event would wait. |
| Store them now and then, and have a new leader read the results since. | Fewer writes, but a second cursor for each query, and events that depend on what has been deleted. |
| Store them with the cursor, in every window. | Chosen. |

The cost for one query and window, in CPU time on a busy Xeon, with random values:

| rows | parsing, as before | judging | packing | state written | the result itself |
|---|---|---|---|---|---|
| 10 | 0.02 ms | 0.04 ms | 0.11 ms | 468 B | 206 B |
| 1,000 | 1.1 ms | 4.6 ms | 8.6 ms | 20 kB | 7 kB |
| 1,000, by /24 | 1.0 ms | 1.6 ms | 0.1 ms | 406 B | 7 kB |
| 100,000 | 119 ms | 123 ms | 8.7 ms | 20 kB | 673 kB |
| 100,000, by /24 | 148 ms | 201 ms | 4.0 ms | 10 kB | 672 kB |

So the leader would fall behind at about 150,000 alerts that are all rows in every window, allowing 5 ms for each commit. That is reckoned, not measured. The second option is the next step if it matters.

A transaction used to hold one result of each query. A backlog of 100 windows of one attack would then have taken 100 commits, so a later state now replaces an earlier one in the same transaction.
A transaction ends after 1,000 alerts, so that the event loop gets a turn.

## Details as built in c54366f8

### Alerts

- `start` and `since` are the `start` of the results for `window` and `since_window`, also with `every`.
- `last_window` is the last in which the key was a row or suspected, and `duration_seconds` runs to its close. An `end` has the key's last `values`.
- `peak` has each value's largest so far, over all windows. If `peak_exact` is false, the key was in doubt in some window, so the true peak may be higher. A certain alert's peak comes only from rows.
- An alert keeps its `id` across a new version of the query, unless the key columns change.
- The windows that a replay skips count as absence.
- `query_removed` comes in the first of the query's windows that has no result. If the query is added again later, its alerts are new ones.
- If `exact` is false, the key was in doubt, and a certain alert's values are lower bounds.
- `certainty` is `certain` or `suspected`. Events that release 0.6.0 or an earlier one stored lack it, and are certain.
- Each event is stored once, and kept in the history as long as results are. If the leading planner fails, events wait about 5 s.
