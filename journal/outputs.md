# Outputs

Alertmanager answered our webhooks with 400, so each event was skipped, and only the leader's log said so. Results could reach a database only through a script on `watch`.
A webhook that was away for longer than the retention lost events, though the archive had them.

## One mechanism

The webhook's loop became `Output`: a cursor in the store, a subscription that can read the archive, retries, and a sentence for `status`. A `Sink` only sends lines.
The sentence is stored with the cursor. Kept in the leader's memory, it would have shown on one planner's page in three.

A new output starts at the store's floor. Starting at the archive's would post 90 days of old alerts to a pager.

## Alertmanager

It holds state, not events: it forgets alerts on a restart, and resolves those that are not repeated. Events alone do not keep one alive, as an alert in doubt has none. So firing alerts are posted every 30 s.
A failure of that holds up no event, or one alert that it rejects would stop all the others.

| choice | why |
|---|---|
| No `endsAt` on a firing alert. | It would depend on our clock agreeing with theirs. |
| `alert_id` is a label. | An `end` that is repeated after a crash would otherwise resolve the key's next alert. |
| `certainty` is a label, though it changes. | Routes match only labels. The price is a map of the labels last posted. A new leader lacks it, so a change in just that moment leaves the old alert to time out. |

## PostgreSQL

| option for "once" | outcome |
|---|---|
| Keep the cursor in the database, in the same transaction. | A second mechanism. A position also means nothing after a restore or a discard, which mend only the store's cursors. |
| A unique key on the values. | Rows are a bag, and a key can be longer than an index entry. |
| Insert the result's row unless it is there, and its values only if it was not. | Chosen. It is one statement, with two JSON parameters. |

`COPY` would need a temporary table and three more round trips. It was not tried, as the statement is fast enough. Catching up after an outage, on a machine with a load of 200 on 32 cores and the server's `fsync` off:

| backlog | written | in | a second |
|---|---|---|---|
| 500 small queries | 67,324 results | 6.3 s | 10,800 results |
| one query of 1,000 rows and two values | about 178,000 values | 2.5 s | 71,000 values |

Kestrel makes 167 results a second. Looking up each row's bounds among all `affected` entries would be quadratic, so it uses the alerter's index.

A stretch is one row. Expanded, a clock that leapt by a year would be five billion rows ahead of the live ones.

A restore and a discard both give some windows a second result, and want opposite things. After a restore the database has the true results, and the new ones are blank. After a discard it has the false ones.
So rows are never overwritten, and a discard leaves a key in the store. The planner deletes the rows in its windows that have an earlier revision, which is safe to repeat at each connection.

## Details as built in c54366f8

### Webhooks

Each post has `Content-Type: application/json`, `Accept: */*` and `User-Agent: Needlepoint/VERSION`. `https` uses the system's authorities. No proxy is used, whatever the environment says.
`user:password@` or `token@` in the URL is sent as basic authentication. Percent-encode any space, `#`, `/`, `?`, `%` or `@` in it, as in `%40`.

## Details as built in 0.8.0

### Changed URLs, retries and the database

A new output starts with all that the store still holds, which is the last hour by default. But one that replaces a failing output of its kind goes on where that was. That holds until a leader has run without the old one for an hour, or for the retention if that is shorter.
Nothing says which new URL replaces which old one. So if a failing one was among those that you removed in that time, each new one can get what waited for any of them. If the new ones outnumber the failing ones, each also gets all that the store holds. Some events may so come twice.

The planner tries again after 0.25 s, and doubles the wait up to 32 s. After 5 s, `status`, the web page and the metric `needlepoint_outputs_failing` show the failure:

| the receiver answers | the planner |
|---|---|
| 2xx | Goes on to the next event. The answer may break HTTP's grammar, as a shell script's does, if its status line is whole. |
| 307 or 308, within the URL's origin or to `https` on the same host | Follows up to five such redirects. It logs any other redirect as a failure, so configure the final URL. |
| anything else, or a header of over 1 MiB | Tries again, and honours a `Retry-After` of up to ten minutes. |

An event that a receiver refuses holds up no others. The store keeps it, and the planner posts it again about every 30 s, and before each later event of its alert.
If the oldest of an alert's events is refused again, only the newest is tried with it.

A pooler such as PgBouncer may stand in between, also in transaction mode. Each statement has a time limit of a minute, which is set for its own transaction only.

Like a webhook's receiver, `needlepoint_events` keeps the events that a restore or `set-time --discard` has undone. A role that may neither create this table nor add to it gets only results, and the planner logs that once.

- After `set-time --discard`, the planner deletes the discarded results here too. After a restore, if both the cluster and the database date some in the future, it deletes all that lay in the future when results resumed. Its role needs the right to do so. It deletes nothing else, so delete old rows from both tables yourself.
- Changing the URL, or taking it out for a time, keeps the cursor.
- With the indexes, a result takes about 180 bytes and a value 130. So 500 queries add about 3 GB a day.
