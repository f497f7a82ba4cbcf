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

## Details as built in 0.8.0

### Tokens and the log

A token stays revoked if you restore an older [backup](../docs/operations/store.md#backup-and-restore), because each planner keeps a list in its `--dir`. If every planner has lost that folder too, revoke the token again.
Once a store has been restored, a planner that cannot read its list answers named tokens with 503, and logs why.

While the store is unavailable, a planner still gives status and metrics to the tokens that it last knew. One that starts without the store knows no named token, and answers them with 503.

Unless a limited token may write, `query explain` shows it no plan of a query that reads a table, because a plan can quote any of the table's rows.

Past results go by the labels that their query had at the time. So relabelling a query hands over none of its past, and its open alerts [end under the old labels](../docs/operations/alerts.md#when-a-query-changes).
For a label other than `customer`, they end only if some token is already limited to a label of that name. Removing the query always ends them.

A token may have 4,096 nets, and may ask about any prefix that they cover together.
During an [upgrade](../docs/operations/upgrading.md) to level 2, a token with prefixes cannot be made yet, because old planners would ignore them.

- The text names a query's [tables](../docs/reference/language.md#tables) by their hashes. The store keeps the last 256 tables that queries have stopped using, within as much room again as the log has, so their changes can be undone too.
- `restore`, `set-time`, `node restart` and `node revoke` take no token, so they are shown as by `(owner)` or `(node key)`. `set-time` and each switch's restart are logged as they begin, even if they then fail. A restore takes the log back to the backup's.
- The log is in the store, and so in backups. Its oldest entries go once it takes 128 MiB, or a 64th of etcd's quota. A small change takes about 500 bytes.
