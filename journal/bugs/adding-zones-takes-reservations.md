# Giving a cluster zones cut its reservations to one node's budget

**Who found it.** The independent model tester `audit`.

**How it showed.** After the first of six stream nodes had restarted with a zone, two queries lost their reservations, and a newcomer was admitted coarse.

**Cause.** Admission left room for the largest zone and for all nodes without one. After the first restart that was every node.

**Fix.** In admission, a node without a zone counts as a zone of its own. The room that is left then only grows towards its final size, in any order of restarts. Counting even one such node with the largest zone would overshoot near the end.

**Cost.** Admission no longer leaves room for the loss of a zone together with a node that has none. `status` still assumes that loss, and exits with 1 if the reservations would not survive it. `ZonesTest.AStreamNodeWithoutOneMayBeInAny` lost its assertion about admission.

**Test.** `ZonesTest.WhileNodesAreGivenThemOneByOneAdmissionHasAllTheRoomThatItWillHave`.
