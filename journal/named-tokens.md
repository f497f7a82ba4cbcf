# Named tokens and the log of changes

There were two tokens, shared by everybody, and replacing one meant restarting every planner. A customer could not be shown its own alerts without seeing all others'. Nothing said who had changed a query, or what it had been.

## Revoking

| option | outcome |
|---|---|
| Each planner follows the tokens, and `revoke` waits out a lease. | It needs clocks, and a planner without the store would refuse Prometheus just when its metrics matter. |
| Read the token from the store for each request. | The check before a body is read must be immediate, and any stranger could make the planner read the store. |
| Both: the copy screens a request, and one read confirms it. | Chosen. Most routes read the store anyway. |

A change can wait seconds for its plan after that. So the scheduler reads the token again with the receipts. A revocation is logged too, and the commit checks the log's end, so nothing can come between.

## Limits

Filtering by the names of the queries that have the label now would have been one line. But it shows a reused name's past to its new owner, and hides a removed query's. So each line is judged by its own labels.
A route is closed to limited tokens unless its entry says that it heeds them, so a new route is safe by default.

Four leaks were not in the lines at all: a stream's heartbeat id names the last query that was scanned, an unknown name gets a "did you mean", health names overdue queries, and a shared table's regions list other queries' prefixes.

## The log

A request can hold 4 MiB of text, and a transaction 1.4 MB. Like a plan, a large entry is written in parts first, and the commit adds the last part, which makes them count.

| key | outcome |
|---|---|
| The time. | A wrong clock reorders the log, or expires it. |
| The plan's number. | A token's change has no plan, and cutting the log to size would need all of it read. |
| The bytes logged so far. | Chosen. A commit trims the log with one deletion, and a page is a range of offsets. |

It is not archived. At Kestrel's 20 changes a minute, 128 MiB last about nine days.

## Cost

Medians on a busy machine, with 503 queries, of which the limited token sees 11:

| | the owner | a limited token |
|---|---|---|
| `/v1/status` | 1.3 ms | 4.6 ms; 5.9 ms with 2,000 tokens |
| `/v1/queries` | 19 ms | 14 ms |
| `/metrics` | 11 ms | 21 ms |

Adding a token takes 11 ms through the API. `changes --text` prints 1,000 entries in 0.08 s, and `changes` 3,000 from 2,000 commits in 0.22 s.
