# A switch on one shared Zen 4 host

## The question

A packet costs 83 ns on the hosts of the full-size runs, and about half that on our own machine. Is the difference in the core, in the caches, or in the hand-over between a switch's threads? One such host can tell.
