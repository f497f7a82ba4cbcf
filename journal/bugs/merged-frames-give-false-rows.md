# Merged frames gave certain rows for packets that never were

**Found by** the independent model tester `inputs` (`merged_frames_give_false_rows`).

**It showed** as a degraded result with a certain row for `ip.len > 1500`, though no packet was that long.

**Cause.** The window was marked, but its merged frames still counted with their merged lengths, and the counts of such a window are taken for lower bounds.

**Fix.** The index notes these frames, at one bit a record, and the switch leaves them out, as a live one does. `reference` still evaluates them. So a capture of jumbo frames that is replayed without `mtu` now has lower counts in its degraded windows: one public capture gives 11 packets for 12.

**Tests.** `test_a_packet_over_the_mtu_is_left_out_of_a_degraded_window`, which fails on the last release. It replaces a test that expected the frame to count. The tester's script exits 0, with and without `--control`.
