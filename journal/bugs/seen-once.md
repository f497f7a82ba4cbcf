# Three failures that were seen once (causes not found)

**Found by** earlier runs, whose records are lost. None showed in two `full` runs or three fault-free runs with the fault test's clients; `twins` was not run for this.

| failure | what is known |
|---|---|
| A run of `twins` [broke off](../fallbacks.md) when its stream of alerts ended. | The test's reader gave that one message for a refusal, a `failure` event and a closed stream. A planner closes its streams when the store seems away, and `from=oldest` then had [a race](oldest-race.md) that is now fixed. The reader now gives the planner's reason, and fails in the same cases. |
| A one-off `top 3` [had no rows](../assumptions.md) in its first window. | Nothing new. A switch that loads the plan late gives that symptom. |
| In `twins` on 379de65, a query was `refining` in 13 calm windows. | The note does not say whether it was the same keys, which `slow_refinement` forbids. In both `full` runs no key was `refining` in two judged windows running. |
