# History on the page

## The problem

Tried as someone on call would, the page had no graph of a victim's traffic, and no trace of an attack five minutes later. The [archive](archive.md) and [alerts with a peak and a duration](one-alert-for-one-attack.md) now hold what is needed.

## Choices

| question | chosen | not chosen |
|---|---|---|
| Where are attacks made from events? | In the browser. Every event has its alert's start, peak and duration, so the latest of each id is the attack. | A route that folds and filters them. It would send less, but needs its own paging and rules for tokens. It was not built, and is the next step if months of all queries must be searched. |
| In which order is history read? | In up to 100 slices, the newest first. | In one pass, as the API gives it. The latest attack would come last, and a cap would cut it off. |
| What does a bar of several windows show? | The largest lower bound and the largest upper bound, which bound the peak. | A mean. It hides pulses, and a window in which the key is no row has no value to average. |
| What does a key that is no row show? | A grey mark. | Zero, which is false under a threshold. |
| What bounds a group? | The sum of its rows below, and nothing above while any key is in doubt. | The sum of the entries' bounds. An entry bounds each of its keys, and not their total. |
| How does the page learn the column of a `top`? | `ranked_by`, from the query's steps, through renames and joins. | A field in each result, which would also serve old versions, but changes every stored line. Or a search of the source, which fails on templates. |

## Five faults of the live view

| fault | cause | mend |
|---|---|---|
| An `end` hid its reason. | Every end was green, even `displaced`. | It shows the reason, and only `cleared` is green. |
| The budget counted dead nodes. | It came from the members. | It is the share of those that are up. |
| One noisy query buried the others. | The log kept the last 100 events of all queries. | Each query has its own few. |
| `top` was sorted by the wrong column. | Rows went by their first value. | `ranked_by`. |
| A query's link did not scroll to it. | Nothing did. | It scrolls unless the heading is in sight, also if the URL stays the same. |

A wrong guess: that the firing alerts were safe from a noisy query, as each showed only three. In a screenshot with 500 queries, one query's three filled the box, and some were already ending.
Such a query now takes one line, and ending alerts come last.

## Size

One trial, with made-up replies inside headless Chromium, on a machine with four times more work than cores: 52,800 attacks and a graph of 28,800 windows took 16 s together, with the making of the replies. A change of the filter then took 0.8 to 0.9 s.
So the cap of 50,000 should not rise. The page was not timed against a real archive of days.

## Details as built in c54366f8

### The web page

- A red bar means that results have stopped, or that a node needs repair.
- Only results tell which switches are missing, so that is unknown while no query runs.
- A value with ≥ is a lower bound.
- An alert that is marked `suspected` rests on the switches that reported, as one is missing.
- A browser has six connections to a planner, and each visible page keeps one. For more than five windows, use another planner's address too.
- Tables show 200 rows, with the widest affected keys first, and the entries of every row on show. `needlepoint watch` gives all.
- Rows are sorted by the column marked ↓. That is the one of the query's `top`. Without one, and for an earlier version's result, it is the first value.
- A query with over three alerts firing takes one line. Events are grouped by query, and each shows those of its latest three alerts. **and N more** leads to the rest.
- An `end` gives its reason. Only `cleared` is green, as only that says that the attack is over.
- The budget is that of the stream nodes that are up.
- The zoom tree shows how finely the switches count a query: each aggregate's levels, its regions, and their crowded prefixes. It follows the
  current plan, even beside an earlier result.
- Only a query's running version has a plan and a source. The load chart starts when that planner did.

## Details as built in 0.8.0

### The editor, the filter and the graph

| view | shows |
|---|---|
| Live | Alerts, load against the budget, and each query's last 100 windows. Filter by name or label, as in `customer=acme flood`. A label with `=` must be whole. |
| Editor | Errors and the plan as you type. **Add** creates the queries. It asks first if it would replace one that you did not open with **Edit**, or one that someone has changed or removed since. The tab keeps your draft. |

An attack must match every word of the filter:

| word | matches |
|---|---|
| `198.51.100.7`, `2001:db8::/32` | keys that overlap it, such as the /24 of a [grouped alert](../docs/operations/alerts.md#one-alert-for-one-attack) |
| `customer=acme`, `flood` | any part of a label, the query's name or the key |
| `firing`, `suspected`, `cleared` | its state, or the reason for its end |

The page reads the newest 50,000 attacks, and links to earlier ones. It misses a past alert that had no event from the chosen start until five minutes after the end.
That happens only if its key was in doubt, results were stopped, or its query's windows are longer than five minutes.

With over 300 windows, each bar shows the peak of several, so a short pulse keeps its height. A grouped alert's graph shows its sums, which have no upper bound while any of its keys is in doubt.
