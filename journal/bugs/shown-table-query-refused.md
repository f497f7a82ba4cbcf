# `query add` refused what `query show` printed

**Found by** the independent model tester `keeping`.

**How it showed.** A text that named its table by hash gave status 2, though the cluster had the table.

**Cause.** The command compiled the text itself first, and has no tables.

**Fix.** It leaves such a text for the planner to check.

**Test.** `TablesTest.test_a_table_is_changed_and_outlives_its_file_and_the_nodes` has that step now. It failed before the fix.
