# A node that came back from a cut named healthy switches (fixed)

**Found by** one of 200 simulated losses of a zone. A result named every switch, though none had failed.

**Cause.** To a node that is cut off from everything, all its peers are silent. So it runs its own queries and takes over others', and gets no answers.
If its link came back 4.6 to 5.4 s after a close, those runs were due, and their empty results went to the store. They won if the successor's result was not yet committed.
A zone's return brings back a third of the nodes in that state, in a surge that keeps results open for as long.

**Fix.** A node that reaches neither the switches nor the store runs nothing that is still on time. It begins afresh when it has either. Late windows are computed and held as before.

**Test.** `ReturnTest.ANodeThatWasCutOffFromEverythingBlamesNoSwitch`. Five of its nine moments failed before.
