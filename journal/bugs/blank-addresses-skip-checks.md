# A capture with blank Ethernet addresses was not checked

**Found by** the independent model tester `inputs` (`blank_addresses_skip_checks`).

**It showed** as `exact` 100 for 1,000 merged segments, and `exact` 2,000 for 1,000 doubled ones.

**Cause.** Ethernet addresses of 0 were taken for Linux's `lo`, which is spared both checks. Anonymised captures have them too.

**Fix.** The IP addresses must also be equal, or one must be a loopback address. Traffic on `lo` between two different addresses of the host is now checked like any other.

**Tests.** `CaptureIndexTest.BlankEthernetAddressesAloneMakeNoLoopback`. The tester's script exits 0, with and without `--control`.
