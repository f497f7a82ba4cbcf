# Any query could take the room for inspections by their label

**How it showed.** A review asked what marks an inspection. It was only the label `inspect_one_in` on a query that expires. After 200 small counts with that label were offered for 1,200 windows,
both queries of a real inspection were refused, as no tuple and no stateful unit was left. Such queries also used the margins, and their reservations were never withheld.

The label also thinned a standing query's mirror. In a local cluster, its results stayed degraded for nine windows after the label was removed. None was wrongly exact.

**Fix.** Admission refuses the label, unless the query runs for one window and means the same as one of an inspection's two. To ignore the label instead would take a new field in the plan.

**Test.** `InspectionTest.LongerQueriesCannotTakeItsRoomByItsLabel` and `InspectionLabel.IsOnlyForTheTwoQueriesAndOneWindow`.

**Left.** A token that may write can still fill the room with real inspections, for one window at a time.
