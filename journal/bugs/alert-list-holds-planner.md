# Listing many alerts held up the planner

**Found by** a model that wrote a test for the known issue that `/v1/alerts` takes seconds, and asked whether anything else waits meanwhile.

**How it showed.** Real processes on two cores, with 60 queries of 2,000 rows, a dead switch, and so 60,060 alerts in doubt. One run each:

| | before | after |
|---|---|---|
| longest wait of another request, during one `/v1/alerts` | 0.32 s | 0.03 s |
| during one `/metrics` | 0.29 s | 0.02 s |
| during sixteen `/v1/alerts` | 1.07 s, and some of the sixteen got 503 | 0.19 s, and none did |
| a dry run during those | 1.21 s | 0.03 s |
| one `/v1/alerts` itself | 2.3 s | 1.8 s |

**Causes.** Both routes unpacked every query's stored alerts on the event loop. And each request for the list took a thread of its own from the twelve that also plan changes and judge large results.
Every open page asks for the list again and again.

**Fix.** Stored alerts of over 4 kB are unpacked on another thread. One list is made at a time. Those who ask meanwhile share the next one, so no list is older than its request.

**Cost.** A request may wait for one list besides its own. With many alerts, `/metrics` needs a free thread.

**The list itself still took seconds.** It parsed the whole latest result of each query that has an alert, and parsed each alert's text only to print it again.
Keeping the results parsed would take several times their size. But the status board already parses each result once. For one of over 100 kB it now keeps the keys and values as sorted text (`KeyAnswers`),
and the list is put together as text. The same 60,060 alerts, with windows of 10 s, on a planner that does not lead, side by side on a busy machine:

| | before | after |
|---|---|---|
| one `/v1/alerts`, five times | 1.85 to 2.16 s | 0.57 to 0.71 s |
| processor time for a window of 120,000 rows, while nobody lists | 0.68 s | 0.95 s |
| resident memory | 113 MB | 141 MB |

The two lists, of 19.5 MB, were the same but for the latest window. The added work is off the event loop, and one list in five windows repays it. The two changes were not timed apart.

**Tests.** `RoutesTest.ManyAlertsAreUnpackedOffTheEventLoop`, `ListingAnAlertDoesNotReadAllThatIsInDoubtAgain` and `ManyReadersOfAlertsShareTheWork`.
