# `test_changes_outlast_a_restart_with_the_old_file` failed once (no cause found)

**Found by.** A run of the tests on a busy machine. Its output was not at hand.

**Tried.** Five runs at a load of 60 to 100 on 32 cores all passed. Two guesses were measured:

- The removed switch stops too late. It took 49 to 53 s of the 90 allowed, nearly all of it the 12 windows for which plans are kept.
- `previous` is not exact two windows after `up`, if that ends just before a boundary. In 47 restarts at all phases of the window it always was, and every node was `up`.

A port that another program takes while the cluster is down would also fail it. That was not tested. The test is unchanged.
