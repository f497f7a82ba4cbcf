# What the fixes for 0.7.0 cost

Commits 1f5320cc and fd9eef59 ran in turn on an idle machine with 32 cores, on three fresh seeds. Each cell gives the old figure, and then the new.

```sh
needlepoint run --scenario scenarios/small-surge.toml --seed 9101 --windows 12 --out o.jsonl
needlepoint check o.jsonl --scenario scenarios/small-surge.toml --seed 9101 --windows 12 --sample 20
```

| scenario, seed | exact, of 1,196 | attack rows named | tuples a second | p99 delivery, s |
|---|---|---|---|---|
| small-storm 9101 | 1,196; 1,196 | 31; 31 of 31 | 3,929; 4,039 | 0.36; 0.44 |
| small-storm 9102 | 1,196; 1,196 | 44; 44 of 44 | 4,541; 4,587 | 0.44; 0.44 |
| small-storm 9103 | 1,195; 1,196 | 38; 38 of 38 | 4,087; 3,962 | 0.68; 0.68 |
| small-surge 9101 | 1,151; 1,148 | 11,532; 11,545 of 18,369 | 18,108; 18,201 | 2.72; 2.72 |
| small-surge 9102 | 1,179; 1,179 | 12,538; 12,536 of 12,542 | 14,756; 13,944 | 2.40; 2.24 |
| small-surge 9103 | 1,178; 1,173 | 17,760; 17,746 of 17,782 | 15,791; 15,118 | 2.60; 2.60 |

No compared result was wrong or missing, and no query was refused. A quarter to a half of the results were compared. Both scenarios with their checks took 25.0 to 30.6 s before, and 25.8 to 28.7 s after.

These runs are small and unpaced, and use the former templates. They say nothing of full size, or of the earlier deadline on the wall clock.

Two other costs were seen in one run each, on a busy machine. Replaying 2.9 million headers took 0.55 s of CPU against 0.34 s. Planning the 66 changes of `kestrel-storm` took 9.3 s against 5.7 s.

## With the later fixes

Commits 1f5320cc and 56063c37 ran in the same way, on three more seeds.

| scenario, seed | exact, of 1,196 | attack rows named |
|---|---|---|
| small-storm 9104, 9105 and 9106 | all; all | all; all |
| small-surge 9104 | 1,170; 1,166 | 7,433; 7,431 of 7,518 |
| small-surge 9105 | 1,131; 1,132 | 18,389; 18,585 of 24,892 |
| small-surge 9106 | 1,156; 1,158 | 12,154; 12,192 of 17,652 |

No compared result was wrong or missing, and no query was refused. On seed 9104, the queries that the surge misses had 86 exact results of 88, where they had 87.
Both scenarios with their checks took 22.4, 25.4 and 26.7 s before, and 22.8, 27.9 and 28.8 s after. Tuples and delays were not recorded.

Keeping [running queries' slots](bugs/newcomers-take-slots.md) costs admissions. In one run each, against the commit before it:

- Kestrel's 500 queries, in 50 requests, gave 426 whole, 73 coarse and 1 refused, where they gave 439, 61 and none.
- On `small-calm`, 7 of 17 small newcomers were refused, where none was.

A switch that is drained in a long window now counts until then. So that window lacks it if it stops before the close, or hears late of its drain, where the window was exact without it.

## With reservations served first, and the checks for transit

Commits 1f5320cc and 0e36263d ran in the same way, on three more seeds.

| scenario, seed | exact, of 1,196 | tuples a second | p99 delivery, s |
|---|---|---|---|
| small-storm 9107 | 1,196; 1,196 | 4,734; 4,727 | 0.44; 0.44 |
| small-storm 9108 | 1,171; 1,171 | 5,687; 6,089 | 1.36; 1.24 |
| small-storm 9109 | 1,196; 1,196 | 3,560; 3,453 | 0.36; 0.36 |
| small-surge 9107 | 1,167; 1,165 | 17,925; 18,052 | 2.68; 2.60 |
| small-surge 9108 | 1,139; 1,140 | 18,020; 18,127 | 2.72; 2.88 |
| small-surge 9109 | 1,160; 1,156 | 17,537; 17,984 | 2.68; 2.72 |

No compared result was wrong or missing, and no query was refused. The storms named the same attack rows, and the surges' were not recorded. Both scenarios with their checks took 26.1, 27.1 and 27.7 s before, and 25.9, 27.9 and 29.4 s after.

In one run, Kestrel's 500 queries in 50 requests gave 436 whole, 60 coarse and 4 refused. A live switch's sample for transit, and the planners' sync of a file for each burst of alerts, were not timed.

## With 200 switches

Commits 1f5320cc and 7f0fa003 ran in the same way, on three more seeds. So did `kestrel-storm` and `kestrel-surge`, cut to 3 windows and a twentieth of their packets (`packets_per_second = 2e8`). They kept all 200 switches and 500 queries, the surge had `start_window = 1`, and their checks had `--sample 5`.

| scenario, seed | exact | attack rows named | tuples a second | p99 delivery, s | the run, s |
|---|---|---|---|---|---|
| small-storm 9110 | 1,196; 1,196 of 1,196 | 28; 28 of 28 | 3,086; 2,904 | 0.36; 0.36 | 5; 4 |
| small-storm 9111 | 1,196; 1,196 of 1,196 | 25; 25 of 25 | 3,030; 2,937 | 0.36; 0.36 | 5; 5 |
| small-storm 9112 | 1,196; 1,196 of 1,196 | 15; 15 of 15 | 5,182; 5,171 | 0.52; 0.52 | 5; 5 |
| small-surge 9110 | 1,184; 1,183 of 1,196 | 17,858; 17,858 of 17,860 | 9,495; 9,538 | 1.84; 1.84 | 6; 6 |
| small-surge 9111 | 1,157; 1,164 of 1,196 | 13,427; 13,547 of 18,809 | 17,323; 16,999 | 2.72; 2.72 | 8; 9 |
| small-surge 9112 | 1,155; 1,159 of 1,196 | 17,105; 17,448 of 23,815 | 18,435; 17,730 | 2.68; 2.80 | 8; 8 |
| cut kestrel-storm 9110 | 1,499; 1,499 of 1,499 | 5; 5 of 5 | 129,807; 128,881 | 0.60; 0.60 | 16; 17 |
| cut kestrel-storm 9111 | 1,498; 1,498 of 1,499 | 5; 5 of 5 | 241,738; 240,735 | 0.76; 0.68 | 16; 20 |
| cut kestrel-storm 9112 | 1,499; 1,499 of 1,499 | 2; 2 of 2 | 248,703; 247,804 | 0.76; 0.68 | 20; 19 |
| cut kestrel-surge 9110 | 1,469; 1,474 of 1,499 | not checked | 991,490; 942,661 | 2.60; 2.60 | 27; 30 |
| cut kestrel-surge 9111 | 1,462; 1,466 of 1,499 | not checked | 934,005; 886,778 | 2.72; 2.84 | 32; 35 |
| cut kestrel-surge 9112 | 1,459; 1,451 of 1,499 | not checked | 1,029,470; 1,011,915 | 2.76; 2.76 | 35; 37 |

The large surge's answers were not compared, as all six checks were stopped at their limit of 60 s. Elsewhere, no compared result was wrong or missing: 32 to 51% of the small scenarios' results were compared, and 7 to 10% of the large storm's. No query was refused.

All four scenarios with their checks, the stopped one included, took 134.2, 138.9 and 147.1 s before, and 136.8, 147.8 and 147.6 s after. They used 2,067, 2,210 and 2,378 s of CPU before, and 2,170, 2,430 and 2,419 s after, which is 2 to 10% more. The old commit ran first in each pair.

These runs are unpaced, and say nothing of the full packet rate or of a long surge at this size.

## Fixes after those runs

These were not timed against the earlier code.

- Each short result is compressed once more, which takes CPU time on stream nodes and readers.
- A switch that has moved needs a plain restart in the upgrade, and is missing from a few windows.
- A live switch sends 1 to 2 kB more for each long window.
- After a drain, a real attack is only suspected while `previous` or `earlier` still reads the drained windows.
- A restarted switch takes a dead link for a new failure, which keeps alerts open for longer.
- A planner's file of alerts' ends can reach 64 MB. If new webhook URLs outnumber the failing ones that they replace, each gets the store's events again.
- A search of the history by address shows every customer's alerts if they are grouped by customer.
