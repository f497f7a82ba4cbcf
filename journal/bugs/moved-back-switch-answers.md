# A switch that moved back answered for its spare

**Found by** an independent model tester (upkeep).

**How it showed.** A cut-off host went on recording its idle tap. Once the switch had moved back, the spare's time was `exact` with no rows.

**Cause.** A record did not say where it was made, and the planner asked the latest host about all terms of the name.

**Fix.** A record has its switch's address, each term of a question has its own, and they must agree.

**Cost.** Records of 0.8.0 have no address, and are taken as before until they age out.

**What failed.** Asking only about the terms at the present address needs no new field, but would lose the recording of a host that only changed its address.

**Test.** `FaultyPastTest`.
