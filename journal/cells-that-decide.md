# Cells are narrow only where a saturated count decides

## The problem

[Narrow cells](narrow-cells.md) were sized by a query's lowest threshold. A flood that saturated one then had a lower bound that could prove nothing, if the query compares two counts, ranks them, or has a higher threshold too. [Such a flood raised no alert.](bugs/narrow-cell-hides-flood.md)

## What was chosen

The planner follows each counter through the query's steps. If it reaches only filters, the planner evaluates those on bounds, with the counter at or over a value and all else unknown, and doubles the value until every test is settled.
The cell then holds eight times that. If no value does, or the counter is ranked, grouped by or kept for `earlier`, the tap has full widths, and so has the table that it shares.

| option | verdict |
|---|---|
| Ask whether a saturated key is a *certain row* | A key that a table may lack is never one, whatever its count, so all looked-up thresholds would have had full widths. |
| Raise a suspicion for a saturated key | The flood would still be no row, and a receiver that acts only on certain alerts would miss it. |
| A new field in the tap | The last release would refuse the plan. The packets that size a cell are raised in its place, which that release reads correctly. |
| Give the full taps tables of their own | Not tried. It would win back some of the cost below, but count their packets twice. |

## The cost

`bench/shapes/measure.py` with seed 2101, one run each, both builds at once on four shared cores. No result was wrong. Runs of one build differ by about a point.

| exact share of all results, % | 0.8.0 | now | before narrow cells |
|---|---|---|---|
| `datacenter` | 86.7 | 83.7 | 64.2 |
| `drift` | 84.0 | 74.8 | 69.5 |
| `pulses` | 97.7 | 88.3 | 84.6 |
| `hosting` | 97.7 | 96.4 | |
| `exchange` | 99.5 | 99.0 | |

The last column is from [the earlier entry](narrow-cells.md#new-seeds). The first three networks have far too few registers, and their plain thresholds share tables with `top` and with ratios. Kestrel was not run; it had gained little from narrow cells.

More throttled results also mean more suspected alerts without a key. The results that would hold one open rose from 345 to 438 in `datacenter`, from 339 to 557 in `drift`, and from 48 to 211 in `pulses`.
