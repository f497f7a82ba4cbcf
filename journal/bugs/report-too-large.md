# A report of large payloads was dropped

**Found by** a reader of the code, as a lead.

**It showed** with `agent_memory_bytes` raised to 2 GB and 3,000 frames of 60 kB under a `payload` query. The switch logged `dropped a message of 120018064 bytes` again and again,
and the result waited until a smaller question came. The default memory holds too few payloads for that, jumbo frames or not, so a first try with 9 kB frames showed nothing.

**Cause.** A report was bounded in tuples, and a message in bytes.

**Fix.** A section ends after 32 MiB of mirrored packets and a report after 48 MiB. The rest is withheld and asked for again, as when tuples run out.
The same replay, with two such queries, then dropped nothing, and its results came after 0.44 s instead of 1.18 s.

**Test.** `DataPlaneTest.HugePayloadsAreSentInSectionsThatFitAMessage`. The bound on a whole report was checked only by that replay.
