# Alerts of the store's last second never ended after a restore

**Found by** an independent model tester of the operator's tools.

**How it showed.** A webhook had the `start` of 84 alerts that were neither firing nor ended.

**Cause.** The planners copied the open alerts from the store at most once a second, and the store was gone before the next copy.

**Fix.** Each planner also writes the `start` events since its last copy to a second file, as they come. That needs no store, and goes on while an earlier restore's alerts are still being ended. A planner that dies within the time of that write still lacks them.

**Test.** `RestoredTest.AnAlertOfTheStoresLastMomentEndsToo`.
