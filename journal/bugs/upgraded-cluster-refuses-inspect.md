# `inspect` is refused on switches that an earlier release filled (open)

**Who found it.** An independent model tester.

**How it showed.** The last release filled the switches, and `inspect` exited with 3 both before and after the upgrade.

**Cause.** Admission [now keeps room for an inspection](full-cluster-refuses-inspect.md), but only if the plan already has that room. An upgrade keeps every query as it was.

**Fix.** None was tried. The room would have to come from running queries.

**Test.** `InspectionRoom.KnownBugIsMadeInAPlanThatAnEarlierReleaseFilled`.
