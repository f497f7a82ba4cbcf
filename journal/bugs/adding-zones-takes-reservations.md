# Giving a cluster zones cut its reservations to one node's budget (open)

**Who found it.** The independent model tester `audit`.

**How it showed.** After the first of six stream nodes had restarted with a zone, two queries lost their reservations, and a newcomer was admitted coarse.

**Cause.** Admission left room for the largest zone and for all nodes without one. After the first restart that was every node.

**A fix that was undone.** Admission counted a node without a zone as a zone of its own, and the tester's script passed. But admission then left no room for the loss of a zone together with such a node, which the manual promises and `ZonesTest.AStreamNodeWithoutOneMayBeInAny` asserts. The bug harmed no result and ends by itself, so it was the lesser one. Counting even one such node with the largest zone overshoots near the end.
A cure could give all running nodes their zones in one plan, from the planner's file.

**Test.** `ZonesTest.KnownBugWhileNodesAreGivenThemOneByOneAdmissionHasAllTheRoomThatItWillHave`.
