# Admission in any order

**Problem.** Kestrel's 500 queries were all whole as one request. In 50 requests, release 0.7.0 made 62 to 81 of them coarse and refused a few.
The first request found the switches empty and kept all that it wanted. Later queries had their cells cut, which multiplied their price by four, and they took up to 51 tables in place of 42.

## Options

`admission_bench scenarios/kestrel-storm.toml SEED 50 50s`, as whole / coarse / refused. Seeds 1 and 2 were used to choose.

| rule | seed 1 | the same, shuffled | seed 2 | the same, shuffled |
|---|---|---|---|---|
| 0.7.0 | 417/81/2 | 434/59/7 | 433/62/5 | 458/41/1 |
| The first request keeps a sixteenth of its wants, like the others | 482/18/0 | not run | not run | not run |
| Queries yield down to a sixteenth | 499/1/0 | 498/1/1 | 500/0/0 | 500/0/0 |
| Queries yield down to a 64th | 500/0/0 | 500/0/0 | 500/0/0 | 500/0/0 |
| **A sixteenth, and a 64th for a request with no new table** | 500/0/0 | 500/0/0 | 500/0/0 | 500/0/0 |

**Keeping less from the start was the first plan, and it failed twice.** A prototype had reached 500 with it, but only beside a smaller pair cache that the emulator does not have.
It also broke four tests of starvation: 80 taps lost cells to greedy newcomers, a query grew to 202 cells where it had 390 alone, and a short surge took a bystander's room.

So queries keep what they did, and [yield](../docs/internals/planner.md#what-a-running-query-keeps) it only to a request that is then whole. A request that overloads the switches gains nothing at their cost.
A plan in which every request fits is the same as before. The four tests pass unchanged, and now run at the current protocol level.

A sixteenth is not enough, as the 500 together get only a 32nd. Any rule that guarantees the early queries more than that must depend on the order.
The second step is kept from requests with new tables, because those are how a careless user fills a switch.

Seeds 1301 to 1303, which nothing was chosen on, gave 500/0/0 in one request, in 50, and in 50 shuffled. Seeds 1 to 3 also did in 10 requests, and in 500 shuffled.
Every order ended with the same tables and expected tuples as the one request: 0.72 to 0.87 million, where 0.7.0 expected 2.3 to 3.8 million. What a switch does for a packet is the same.

## Costs

- A query that is admitted now is guaranteed a 64th of its spare wants, and not a sixteenth or all. Greedy queries that come one at a time, and that each fit whole, can take the difference. `faults twins` sends such queries, and was not run.
  Queries that 0.7.0 admitted keep their guarantees, so a cluster that it filled still depends on the order until they are added again.
- A request takes one more layout, and about ten if room is yielded.
- One query that cannot be whole keeps the rest of its request from any yielded room.
- Queries that are whole together only with less than a 64th, or with their needs cut, [still depend on the order](bugs/kept-room-unused.md#left-open). That includes `kestrel-1000`.

## Refusals

A refusal laid out all the running queries about twenty times, and then laid the unchanged plan out once more, with its slots.

- The search remembers each set of forms that it has checked.
- A single query's leanest form is checked first. If that has no room, the cuts and coarse forms above it are not tried.
- A plan is laid out again only if a query has left it.
- The sets of TCP flags that pass a test are remembered. They were 11% of a profile.

`admission_bench scenarios/kestrel-1000.toml 1 refuse` ran before and after at the same time, each on two cores of a machine with three times more work than cores. The verdicts were the same.

| beside 2,000 queries, seconds | before: median; worst | after |
|---|---|---|
| refused, of ten | 2.89; 2.93 | 0.95; 1.07 |
| whole, of 52 | 1.71; 2.08 | 1.33; 1.51 |

Another run of the new code, at a lower priority among those jobs, took 1.84 s for a refusal.

The rest is a pass over the training sample for the new filter, and about eight layouts. A request of many queries that do not fit still searches for each.
