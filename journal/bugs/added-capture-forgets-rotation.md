# A restart made an added switch forget that its capture was rotated

**Found by** an independent model tester of the operator's tools (`added_capture_forgets_rotation`).

**It showed** as `exact` 20 for 50 in every window after `node restart`.

**Cause.** Only `up` wrote what a capture held into the cluster file, so a switch from `node add` had nothing to compare its capture with.

**Fix.** `node add` reads the capture through and writes `captured` too. It warns of pieces beside the file that will not be read.

**Tests.** `test_what_an_added_capture_held_is_kept_for_a_restart`. The tester's script exits 0, with and without `--control`.
