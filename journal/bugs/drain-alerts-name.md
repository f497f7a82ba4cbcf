# `history` and `watch` did not know the name of the drain policy's alerts (fixed)

**Found by** asking whether a query could be named `switch-drained`, and so share the [policy's](../drain-policy.md) keys in the store. It cannot, here or in 0.6.0: a name holds no `-`.

But for that reason `history switch-drained --events` exited with 2 for a time without a drain, and `watch` said that no query is named so. With `--events`, both now know the name.

**Test.** tests/drain_policy_test.py.
