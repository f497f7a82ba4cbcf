# A host that booted with its clock far behind stayed down

**Found by** the independent model tester `deployment` (`wrong_boot_clock_ends_host`).

**How it showed.** With a clock that was a year behind, `host` exited with status 2: "certificate is not yet valid". Nothing started it again once the clock was right.

**Cause.** That counted as bad input, which `host` and the systemd units take as final.

**Fix.** It is now a passing failure. A node exits with 1, and `host` goes on restarting it.

**Test.** `ClocksTest.test_a_host_whose_clock_is_before_its_certificate_starts_once_that_is_mended`.
