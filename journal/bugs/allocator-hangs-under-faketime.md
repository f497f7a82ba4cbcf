# The program hung at its start under libfaketime

**Found by** two older bug scripts that set a node's clock with libfaketime, `status_misses_switch` and `old_backup_blinds`. Even `--version` hung. No release has the fault.

**Cause.** jemalloc reads the clock while it sets itself up, and libfaketime allocates on the first reading. Our own clock tests use a small library that allocates nothing, so they passed.

**Options.** Each allocator was preloaded into c54366f8, on four cores of a busy machine. `small-surge` ran for 12 windows with real processes, twice. The rig ran 1,000 switches and 16 nodes for three windows, once, without huge pages.

| | stream CPU in `small-surge`, s | a switch's peak, MB | a stream node's | stream CPU on the rig, s | the rig's peak, GB |
|---|---|---|---|---|---|
| jemalloc | 6.6, 6.2 | 153, 152 | 61, 60 | 6.8 | 2.7 |
| mimalloc | 6.7, 7.2 | 172, 162 | 62, 63 | 6.4 | 2.4 |
| tcmalloc | 6.2, 7.5 | 165, 171 | 69, 69 | 6.9 | 2.4 |

The CPU times differ less than the runs do. Both others start under libfaketime. tcmalloc takes locks, and a switch forks beside its other threads for `node restart`, so we did not risk it.

**Fix.** The programs link mimalloc, and the code that tuned jemalloc is gone. A small switch takes about a tenth more memory. The rig loses its huge pages, which had saved 6% of its stream nodes' CPU.

**Test.** `FaketimeTest`, which timed out before.

**A second hang is libfaketime's own.** `old_backup_blinds` still failed to start its cluster in most runs. Asio asks for a timer that is already due by the absolute monotonic time of 1 ns, and libfaketime adds its offset of 20 hours to that, although it was told to leave that clock alone.
A stuck planner's timer had 32,806 s left on a machine that had been up for 39,194 s. The script needs a machine that has been up for over 20 hours, or `unshare --time --monotonic 200000 --fork`.
With that it passed three runs of three. Release 0.6.0 passed three of three without it; we did not find out why it meets no such timer.
