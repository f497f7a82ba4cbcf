# Commands aborted where loopback is down

**Found by** an independent model tester of the clients (`no_loopback_abort`).

**How it showed.** In a network namespace with an address but no `lo`, `query ls` and `watch` died with SIGABRT, even for a remote cluster.

**Cause.** The probe of whether the kernel can tell users apart binds 127.0.0.1, and that threw.

**Fix.** With no loopback there is no local peer to tell apart.

**Test.** `test_a_command_does_not_abort_where_loopback_is_down`. Its first version passed without the fix, as `ip` had refused its links.
