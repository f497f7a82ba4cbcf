# Four stream nodes that lost their route kept some queries blind

**Found by** an independent model tester of the core (`four_cut_off_blind`).

**How it showed.** With four of eight stream nodes cut off from the switches, the queries that had them first in line named every switch in every window. Cut off from the store, those queries were up to 26 s late. Killing the same nodes did no harm.

**Cause.** A node moved up in line only past silent nodes. Behind four that answered but could not work, it never looked at the query in time.

**Fix.** A node that can work moves up past those that say they cannot. It then takes over 0.7 s after the close. The cut-off owner still gives up at 2.6 s if the next three cannot help, so a result that takes longer than that can lose to its blank one.

**Test.** `StandbyOfManyTest`, with ten of twelve nodes cut off either way.
