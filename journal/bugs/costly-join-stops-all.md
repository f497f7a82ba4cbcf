# One costly query holds up all others

**Found by.** The `changes` tester, an independent model.

**How it showed.** A join of 470,000 rows and 30 `map` steps took 20 s a window on the event loop of each stream node in turn.

**Cause.** Admission prices only tuples and switch room. Nothing bounds steps times rows times columns, and no deadline interrupts an evaluation. The test shows the missing bound, not the delay.

**Fix.** Each evaluation counts its work before doing it (`bounds/work.h`): terms, comparisons, new cells, texts and doubts. Leaves bring an allowance, since tuples paid for them,
and 24 million units are allowed on top. Past that the answer is one row for anything. A run that has taken three times that asks no more.
A costly run, and the next window's, goes to the worker thread however few tuples it takes. This replaces the join's two limits.

Other steps that were quadratic: `in` compared each row with each member, and now searches. Rendering compared each named key with each wide entry;
past 4 million tests it merges neighbouring entries for that purpose.

**Cost.** A query over the limit was exact and late, and is now `overflow` with no rows. A result is cut at 2 million values, or names of missing switches.
Admission still does not price work: many costly queries on one node [share its worker thread](many-costly-queries.md).

**Test.** `Cost.StepsAfterAJoinCountAgainstTheSameLimit`, `Cost.APlainQueryStaysWithinItsLeavesAllowance`, `QueryRunTest.ARunThatTakesTooMuchWorkEndsDegraded`.
The first replaces a test that allowed 1.5 million cells. The limit is 3 million, so that joins which were exact and on time still are.
The property tests also passed 600 crowded and harsh seeds with a limit of 3,000 units.
