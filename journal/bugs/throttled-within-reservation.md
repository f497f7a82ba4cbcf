# Light results without a reservation use up a large reserved one's time

**Who found it.** An independent model tester. The last release has it too.

**How it showed.** Seven of eight stream nodes were removed, so the six newest queries lost their reservations. The oldest took 800 tuples and kept its 932, yet was `throttled` in 8 of 10 windows. The newest was exact in all.

**Cause.** Light results asked before a large reservation did, and small ones also took the room that was held for its later rounds. Its tuples were set aside on paper, but the window ended first.

**Fix.** A run that finishes within its reservation asks before all others, and they leave the room that it still needs.

**What failed.** We first let light results go ahead while the reservation had 30% to spare. The margin was computed anew at each step, so they used it up step by step.
Ordering alone, and holding room only while the reserved run waited, both still failed beside results of 80 tuples.

**Cost.** A light result that is past its reservation now waits for its node's reserved ones.

**Tests.** `BesideUnreservedResults`, whose 12 cases all failed before. `WhenAZoneIsLost` kills one node of three in a flood, and 4 of its 28 cases failed before.
That is the symptom of [the fault test's throttled bystander](zone-test-margins.md), but we did not show that the cause is the same.
The simulator now checks every seed for results that are throttled within their reservations. It found none in 600 seeds before the fix, so it only guards.

## Left open

A sweep of 216 cases varied the moment of the loss, the bystander's size, the number of nodes and the other reservations. In one, a bystander of 700 tuples was throttled in the window after the loss.
Reservations there took 85% of what the remaining nodes can serve. The cause was not traced. `ReservedResults.ALightOneIsExactWhenAFullClusterLosesAZone` showed it until sweeps began to overlap. It now passes with the zone lost at any of 17 moments, but the larger run was not repeated.
As it rests on one moment, a change of timing may make it pass without a fix.

That test has passed since sweeps overlap. With [the next window's claim](../first-second.md) too, a sweep of 30 moments and 7 sizes in the same full cluster had no throttled result, so the manual no longer lists this. The cause was never traced.
