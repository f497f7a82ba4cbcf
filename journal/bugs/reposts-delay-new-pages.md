# With many alerts open, each repost held up every new page

**Found by** an independent model tester (`outlets`).

**How it showed.** With 150,000 open alerts, nothing new reached Alertmanager for 8 to 20 s after each 30 s.

**Cause.** The output read no event until it had posted all open alerts again.

**Fix.** Pages of events and batches of a repost take turns. A repost leaves out the alerts that have had an event since it read them, or it would fire an ended one again.

**Tests.** `OutputLossTest.AnEventDoesNotWaitForTheReposts` and `ServerTest.AnAlertThatEndsDuringARefreshIsNotPostedAgain`.
