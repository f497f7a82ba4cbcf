# `up` refused a router's core ports

**Found by** an independent model tester (outside).

**It showed** so: Exit status 2 for the manual's own step.

**Cause.** A router has no interfaces, so it was taken for a scenario's switch, which has only port 0.

**Fix.** A router may have any ports.

**Cost.** None.

**Test.** `PortTest.test_status_names_strangers_and_flow_records`.
