# A planner that woke from a long pause made an old change again

**Found by.** The `changes` and `clients` testers, independent models (`paused_planner_replays`).

**How it showed.** A planner was paused for over ten minutes in the middle of a request, which another planner then made. When it woke, it pruned and reverted acknowledged queries.

**Cause.** Only the receipt stopped a second commit, and the janitor had deleted it.

**Fix.** A request notes the store's revision when it arrives. The transaction that deletes receipts also puts a key that names the revision of two minutes before. A commit holds only if no such key names the request's revision or a later one, so no clock takes part. Receipts last two minutes longer than a client may retry.

Comparing with the deleted receipts' own revisions would not do: a retry can arrive after its receipt was written.

Not covered: a request that is still unread in the socket throughout the pause counts as arriving afterwards. The tester could not get one replayed.

**Test.** `JanitorTest.ARequestThatOutlastsItsReceiptIsNotMadeAgain`.

Request ids now last ten minutes of real time under `--speed` too, which is longer than the `clients` script waits. It needs its `--real-time` option.
