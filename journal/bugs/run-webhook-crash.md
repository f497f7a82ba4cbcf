# `run` crashed while it waited for a webhook

**Found by.** A new independent model tester of the clients (`run_webhook_crash`).

**How it showed.** It died of SIGSEGV after its last result, with alerts unposted and `--stats` empty.

**Cause.** The event loop ran on with the timers of a conductor that was destroyed. The tests' receivers were done before the first of them.

**Fix.** The recording keeps the conductor.

**Test.** `webhook_test.ReplayTest.test_a_replay_waits_for_a_slow_receiver`.
