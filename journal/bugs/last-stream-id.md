# Stream id 16383 used up the ids of both roles

**Found by.** A model that read the code. The `operator` tester reproduced it (`last_stream_id`).

**How it showed.** No switch or stream node could be added afterwards.

**Cause.** The length of either role's list refused every addition.

**Fix.** Only a node that needs a new id of its own role can be refused. Past the end of the list, a stream node takes the first id that was never used.

**Test.** `MembershipTest.TheLastStreamIdUsesUpNoOther`.
