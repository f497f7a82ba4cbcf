# A switch that was out at the backup stayed out after the restore

**Found by** an independent model tester of the operator's tools (`restore_strands_returner`).

**How it showed.** It had been added again since, and was running. Results were `exact` without it, and `status` exited with 0.

**Cause.** A file cannot undo a removal, and the switch could not tell a restore from a request.

**Fix.** A running switch remembers the latest plan in which it was a member. If it finds itself removed in a restored store that knows of nothing for its name since then, it asks for its place back. One that is restarted during the restore forgets that, and needs `node add`.

**Test.** `test_a_switch_that_was_out_at_the_backup_returns_after_the_restore`.

**The first fix caused a bug,** which its reviewer found (`removed_switch_readds_itself`). It went by the store's epoch alone, so a switch that was away during a restore undid a removal or replacement that was acknowledged afterwards. `Seat.OnlyAStoreFromBeforeASwitchsReturnKnowsNothingOfIt` has the new rule.

The script fails by itself (status 2) if its removal comes before the cluster's first window, as the switch then ends at once. That happened in some reruns.

It also forgot its term as soon as its removal was scheduled (`leaving_returner_stranded`), and now remembers it until that is due. Only the script shows this.

**The second fix broke the first test,** which was not run again until CI. A removal that is called off before it is due leaves one unbroken term, so the term's start says nothing. The switch now remembers the first window of the latest plan that had it.

**What stays.** A later tester showed that a switch which has restarted, or a stream node, stays out after such a restore (`returner_restarted`). The manual had promised too much, and was corrected: this is no fix.
Nodes keep nothing on disk, so a restarted one cannot tell a restore from a removal. The `node add` is one of the changes that a restore loses. The node's log says what to type.
