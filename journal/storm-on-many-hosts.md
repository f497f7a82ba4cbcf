# The storm at full size: where the time goes

## The question

On one machine no switch is slow unless we make it so, and 32 cores cannot carry 4 billion packets a second. With release 0.7.0, two runs on shared hosts were 5% and 55% exact, and the median result took 40 times its limit.
Switches now take half the CPU and catch up when they fall behind, and rounds go on without a slow one. Does that make the storm exact on hosts that really are slow at times, and what do results wait for next?
