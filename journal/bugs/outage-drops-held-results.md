# Results with `earlier` that were held through an outage were thrown away

**Found by** an independent model tester (witness), in the code of [the rule for naming a switch](../witnesses-for-blame.md). No release had it.

**How it showed.** A switch had restarted once, so a window of the past was in doubt. Then etcd stood still for 27 s, in which an attack came at another switch and that switch restarted. Queries with `earlier` lacked the switch in every window before its restart, and raised no alert. A plain query was exact, and 0.8.0 raised the alerts.

**Cause.** After an outage, a node often finds a commit that it does not know to be its own: a successor's, or its own whose answer was lost. It then withdrew every later result whose past had any doubt, and made them again from what the switches still held.

**Fix.** Only a result that is not yet late is made again. `TakeoverTest.ResultsThatWereHeldThroughAnOutageAreNotMadeAgain` is the test.

**Cost.** A late result keeps the doubt that it took from a losing run, as in 0.8.0.

**A wrong guess.** The first script had no restart in the outage, and showed nothing: idle switches hold hundreds of windows, so the second runs were as good.

**What is left.** The results of the last two windows of an outage are still made again, and lack a switch that has restarted in those 6 s.
