# Packets that offload had merged counted as one, in an `exact` result

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** the tester `t-clients`, an independent model (`gro_capture_exact`).

**It showed** with a real `dumpcap -f inbound`, as the manual advised, on an interface with Linux's default receive offload. 4,148 packets crossed the link, and `run` counted 330, `exact`, with no warning.

**Cause.** Only a live switch knew of merged frames, as its kernel marks them. A file has no such mark.

**Fix.** `merged_frames.cc`: an IP packet of over 10,240 bytes fits no link, so the capturing host merges. Then every window with a packet of over 1,500 bytes is degraded. Loopbacks and InfiniBand carry such packets whole, and are spared.
The frames still count, once each. Leaving them out, as a live switch does, would take nearly all bytes out of a host's capture.
The tester proposed 9,216 bytes, but some links have an MTU of 9,600 to 10,000, and their users would have had no remedy.

**A bug in this fix** was found by the tester `r-captures`, an independent model (`one_length_degrades_jumbo`). One short frame that claimed an IP length of 65,535 degraded a whole capture of jumbo frames.
The frame must now be as long as it claims (`AnIpLengthThatTheFrameDoesNotHaveShowsNoOffload`).

**Cost.** A host's own capture with offload on is now degraded wherever it has bulk TCP. None of the 22 public captures has such a frame.

**No fix is possible for the rest.** Two merged packets of 1,500 bytes are the same frame as one jumbo packet, and two small ones the same as one ordinary packet (`KnownBugTwoMergedPacketsCountAsOne`).

**Tests.** `CaptureIndexTest.AFrameThatNoLinkCarriesPutsAllLongFramesInDoubt` and `TheLoopbackCarriesLongFramesWhole`. Both failed first. The script exits 0, with and without `--control`.
