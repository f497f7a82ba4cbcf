# Live switches on one host missed the cluster's first window

**Found by** CI, in which `test_restarts_on_live_interfaces` failed once: six results named a switch as missing, though nothing had failed.

**How it showed.** Only the six queries that the cluster began with were degraded, so the window was its first. Unchanged, the test failed in that way in 3 of 80 runs, eight at a time on a busy machine.
In each of those, the first plan was published about a second before its window began.

**Cause.** Before a live switch starts to count, it checks that no other switch of its host reads the same frames. `HaveFramesInCommon` found the links below an interface by opening a whole `LinkLosses`, with its packet sockets,
and the kernel takes tens of milliseconds to close each. With two neighbours, timestamps in a scratch build gave 0.84 to 1.2 s for the check, and the first window can begin 1.07 s after the first plan. Each further neighbour added half a second, to every start and restart.
The check is new since 1f5320cc, so the bug was in no release. A process without `CAP_NET_RAW` also took any two links for unrelated.

**Fix.** `FindWay` is a function of its own, which only reads the table of links. The time from the first plan's arrival to counting fell to 0.03 to 0.25 s, in 72 starts on a busier machine.

**Test.** `LiveSource.TellsFramesInCommonWithoutAPacketSocket` gives up the right to open packet sockets, so it needs no clock. It failed before the fix. The fault test is unchanged, and passed 80 of 80 runs afterwards, four at a time on a busier machine.

**Wrong guesses.** The first was that the rings are slow to set up, and the second that the switch's record of its seat waits for the disk. A shim around `setsockopt` and `fsync` showed 48 ms at most, in a run that failed.
