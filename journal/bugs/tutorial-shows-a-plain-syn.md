# The attack tutorial failed one run in a hundred

**Found by** a full run of CI.

**How it showed.** The page showed a packet with `[SYN]`, and the three that `tshark` printed all had `[SYN, ECE, CWR]`.

**Cause.** The page was wrong. The sample is random, and 105 of its 479 packets ask for ECN, as with 0.8.0. Three in a row do so once in 95 runs.

**Fix.** The page allows further flags after `SYN`. The test is unchanged.
