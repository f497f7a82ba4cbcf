# An added capture lost its packets in a stretch that the replay skips

**Found by** an independent model tester of the operator's tools (`added_capture_skipped`).

**It showed** as a long window that was `exact` with 500 packets of 800, and as a false newcomer under `previous`.

**Cause.** The timeline is fixed at `up`, and its skipped windows count as empty. Nothing compared an added capture with it.

**Fix.** `node add` refuses such a capture, and names the window.

**Tests.** `test_an_added_capture_with_packets_in_a_skipped_stretch_is_refused`, which fails on the last release. The tester's script cannot judge a refusal: it still expects the refused switch's packets, and exits 1 on the right count of 200. Its control exits 0.
