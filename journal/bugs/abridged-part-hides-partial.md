# An abridged part hid that a missing switch had reported

**Found by** the simulator's seeds 3101123 and 2100403 at 80f0af72, as "a suspect is no row on the switches that reported". Both fail at the start of that day's work too, so the changes that were first suspected are not the cause.

**How it shows.** A switch answers one part of a divided query, and is missing from another. The result should list it in `partial`, and did not. Its `suspects` thus claimed to be the answer without that switch, and counted some of its packets. `rows` and the bounds were right.

**Cause.** A part that has `stopped` lists every switch that it has heard, while one that finished lists only missing ones. `Abridge` marked a finished part as stopped, and left the short list. The part then seemed to have heard nobody, which also lost `suspects_cut_short`.

**Fixed.** `Findings::Stop` completes the list. A second pass that stopped after a finished first pass had the same fault, and uses it too. In the reverse case, a second pass dropped the first one's list, and now keeps it. Those two were found by reading, and have no test of their own.
`SurgeTest.ASwitchThatOnlyAnAbridgedPartHasReadIsPartial` tests the first. A helper of release 0.7.0 still sends the short list.
