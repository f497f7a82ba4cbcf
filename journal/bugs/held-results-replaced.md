# After a long outage of the store, empty results replaced true ones

**Found by** a run on many machines: after five minutes without the store, 9,434 of 279,878 results named every switch as missing,
more of them in the older windows.

**Cause.** Owners compute through an outage, and hold their results. The returning store is swamped, so an owner's commits can wait
for tens of seconds. A successor took over after 3 s, or at once from an owner that said that it lacked the store. The switches had dropped
those windows, so its results were empty, and they won the race. The unit test shows this mechanism; the large run was not repeated.

**Fix.** A result that has waited for more than the four windows that a switch is sure to hold is taken over only from nodes that
have been silent for 2 s. Nodes that answer get as long again as the result has waited, up to 100 windows.

**Cost.** If an owner answers pings but stays cut off from the store after an outage, its queries stay late for that much longer.

**Tests.** `PendingResultsTest.ResultsHeldThroughAnOutageAreNotReplacedByEmptyOnes`, and `AnOwnerThatDiesInAnOutageIsNotWaitedFor` for the cost.
