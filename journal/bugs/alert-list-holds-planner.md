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

**Open.** The list still takes seconds, as it parses the whole latest result of each query that has an alert. Keeping those parsed would take several times their size in memory.
`RoutesTest.KnownBugListingAnAlertDoesNotReadAllThatIsInDoubtAgain` compares the list's processor time with that of one parse. It passes if the result has one entry in place of 10,000.

**Tests.** `RoutesTest.ManyAlertsAreUnpackedOffTheEventLoop` and `ManyReadersOfAlertsShareTheWork`.
