# After `window` was edited, results were exact, empty and dated 1989

**Found by** the `operator` tester.

**Cause.** The store held the first window's number, and each node multiplied it by the length in its own file.

**Fix.** The first plan is committed with `window`, `speed`, the timeline, and whether the strategy is `sampling`, whose thinned counts
would otherwise be called exact. Planners, stream nodes and `status` compare their file with the store. A switch compares its own with its plan source's.

An earlier release's store has no such record. There the start must be one that the file could have given, the oldest result must have the
file's window, and the latest plan must not sample. The first planner that passes then records its settings.

**What is left.** An earlier store shows its speed only if that was 1 on the wall clock. Nothing stored tells one replay speed from another,
so an edit of it that is made together with the upgrade passes.

**Cost.** One more key in the store, and one more read when a node starts.

**Tests.** `FixedSettingsTest`, `Upgrade.OnlyAFileWithTheClustersOwnWindowIsTaken` on three releases' stores, and `SettingsTest.test_each_kind_of_node_refuses_an_edited_window`.
