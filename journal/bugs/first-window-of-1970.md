# A capture that starts at time 0 lost its first window

**Found by** the `inputs` tester. Window 0 was degraded, and named a healthy switch.

**Cause.** The puller took any pull for window 0 for a probe that names no window, so its answer never ended the switch's silence.

**Fix.** A pull with asks names its window, and so does a probe while only window 0 is asked for.

**Test.** `test_the_first_window_of_1970_is_exact` in `captures_test.py`.
