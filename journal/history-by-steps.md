# Percentiles of a history, ranges in tables, and a watch of one query

## Steps and percentiles

A transit bill is the 95th percentile of five-minute sums, which took `history --json` and `jq`, and lost the bounds on the way.

| question | chosen | others |
|---|---|---|
| Where is it added up? | In the command, from the pages that `history` already reads. It works on all that any release archived. | Stored roll-ups. They would be quicker for a month of 10,000 customers, but need a format, and a step that is fixed in advance. A query with `every 5m` is such a roll-up already. |
| What does a key that is no row count as? | 0, which is what the query's true answer holds. | Unknown up to the threshold. A result does not state its query's thresholds. |
| An `affected` entry that covers many keys | Its bounds go to every key that the result does not name. | Only to the keys inside it. That is tighter, but takes the number of keys times the number of entries. |
| A percentile's bounds | The percentiles of the lower and of the upper bounds. | |

A key's percentile takes no time for the steps that lack it, as it is counted against one sorted list for all keys. 300 seeded histories with doubts and gaps check that the bounds hold, and are exactly those of the steps.

## Ranges

A range becomes its prefixes as the file is read, so nothing else knows of ranges. The 515,158 ranges of the npm package @ip-location-db/asn are checked in 2.2 s.
The first version refused that file, as two of its ranges overlap by a /16. The narrower now has the prefix.

## `watch NAME --from`

The store's keys go by window and then by query, so a range visits every query's results. A reader of up to 32 queries now asks key by key once a range has come back full, and goes back to ranges when that finds nothing.
An index by query would have doubled the store's writes.

With 300 queries and 344 windows in the store, on a crowded host, three alternate runs took 1.81, 1.96 and 2.79 s before, and 0.18, 0.15 and 0.11 s after. `history` took 0.05 to 0.10 s, and all gave the same bytes.
