# The last runs of 0.8.0 at full size

## The questions

[The third run](third-run-on-many-hosts.md) gave each figure once, and left 2,000 switches short of time on the stream nodes.

1. Is the storm as exact and as soon on the final code, and on further seeds?
2. Do the changes to a stream node's message path let 1,000 and 2,000 switches hold?
3. How exact are the floods and 10,000 customers at the full packet rate? No host can feed those in real time, so they run in virtual time, on one machine of 32 idle cores.

The first two need over 500 busy cores. What is left of the budget does not pay for all six runs again.
