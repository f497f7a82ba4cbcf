# AF_XDP lost the start of a first window unseen

Fixed, and never released. A review of the live input found it by reading.

AF_XDP stamps no frame, so each gets the time of the look before the one that finds it. A switch that waits for its first window looks for the last time just before that window.
It then installs its program, and skips all frames from before the window's start. The frames that came meanwhile had the time of that last look, so they were skipped too.
Up to 0.25 s of the window's traffic was in no window and in no count of drops, and the results could be `exact`.

A frame now says how much later it may have come. One that is skipped, but may be from after the skip, counts as dropped, so the bounds hold it.
Counting it in the window would be wrong too: after a pause, it can be almost a window old.

`FrameQueueTest.AFrameFromAfterASkipIsReadOrCountedAsDropped/Xdp` failed before the fix. The rings passed it, as the kernel stamps their frames.
