# Live transit early in a long window counted twice

**Found by** a model, in the check for [transit between live switches](live-transit-counts-twice.md).

**How it showed.** With only a query `every 9s`, 100 packets passed two switches in the first three seconds, and the result was an `exact` 200.

**Cause.** A switch sent only the sample of the window that a pull named, and a long query pulls only its last.

**Fix.** A switch merges its samples through each open long window, and keeps the 128 lowest hashes with the long table. It sends them when it is asked about that table, also for `previous`, unless the node says that it has them.
A finding is put down to the long window's first part, so that shorter results are not degraded for transit that was over before them.

| option | why not |
|---|---|
| Have a stream node probe every switch in every window | A window in which that node is down or cut off goes unchecked. An hour would also have 1,200 chances of a false mark. |
| Send every window's sample at the end | That is over 1 MB from each switch for an hour. |
| Judge the merged sample part by part | In an hour, most parts have no sampled packet. |

The merged sample does not say which part a packet is of, so a pulse in each part would not look like a burst. It therefore always gets [a burst's margin](queued-transit-counts-twice.md).

**Tests.** `test_transit_early_in_a_long_window_counts_once` on real processes was expected to fail, and now passes. On virtual time there are `LongTableSwitchTest.ComesWithASampleOfAllItsWindowsUnlessTheNodeHasThat`, and `RecountsTest.TransitEarlyInALongWindowMarksItButNoLaterShortOne` and the next two.

**Cost.** A live switch sends a node 1 to 2 kB more for each long window that the node reads. Pulls and reports each have one more optional field, from protocol level 2 on.

**Still open.** The usual limit now holds for the long window as a whole: transit of under about a twentieth of its packets is missed, unless a shorter query's sample shows it.
Like the other samples, these are not handed to the new process in `node restart`.
