# Several questions' tables together took a switch past a gigabyte

**Found by** an independent model tester (vault).

**How it showed.** Six costly questions, each with its own table of 200 MB in memory, were asked at once. A switch with 1 GB was ended.

**Cause.** Questions take turns, and each unpacks its tables in its first turn. Only their packed bytes were counted.

**Fix.** While open questions hold over 64 MiB of tables, a switch unpacks no others. It now peaks at 639 MB, against 630 when they are asked in turn.

**Cost.** A question that brings a table can wait for another's with large ones.

**Test.** `AgentTablesTest.UnpacksNoMoreWhileAnOpenQuestionHoldsLargeOnes`.
