# `up` starts removed stream nodes if the store is slow

**Found by.** The `t-operator` tester, an independent model.

**How it showed.** With a store that took 20 s, `up` started the file's removed nodes, not the member, and said "ready". Results stayed stopped.

**Cause.** `Raise` gave the store 15 s, then went by the file and never asked again.

**Fix.** After 15 s it starts only the planners, which report on the store, and goes on waiting for the plans. It fails after 300 s. The cost: stream nodes and switches are not restarted while the store is away.

**Test.** `test_up_starts_the_members_of_a_store_that_is_slow` in `folder_test.py`.
