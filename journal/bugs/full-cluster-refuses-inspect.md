# A full cluster refused every inspection

**Who found it.** The independent model tester `limits`.

**How it showed.** After sixteen queries with `every 1m`, `inspect` was refused for lack of tables.

**Cause.** The check placed a model last, with a scope of both IP versions. A real inspection has one version and was sorted among the other tables, so it could fail where the model fitted. Mending only that did not help: a long table also keeps for good whatever it is lent, and that could be the inspection's room.

**Fix.** Inspections share no table with other queries and are always placed first, and there is a model for each IP version. If a new long table takes the room, it is laid out again beside a model. First requests and growing queries are now checked too.

**Test.** `InspectionRoom.IsLeftByQueriesThatEachNeedTables` and `IsLeftByTheFirstRequest`. `IsLeftOnTheSmallestProfile` passed before the fix as well.
