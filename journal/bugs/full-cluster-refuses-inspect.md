# A full cluster refused every inspection

**Who found it.** The independent model tester `limits`.

**How it showed.** After sixteen queries with `every 1m`, `inspect` was refused for lack of tables.

**Cause.** The check placed a model last, with a scope of both IP versions. A real inspection has one version and was sorted among the other tables, so it could fail where the model fitted. Mending only that did not help: a long table also keeps for good whatever it is lent, and that could be the inspection's room. On `tofino1` there was a third cause: a newcomer was given more to keep than it had been checked with.

**Fix.** Inspections share no table with other queries and are always placed first, and there is a model for each IP version. If a new long table takes the room, it is laid out again beside a model. If what taps keep takes it, they keep only what was checked. First requests and growing queries are now checked too, unless a sample takes over an eighth of the spills. Without that exception, the simulator's seed 114 kept 2,032 of 2,049 spills free, and made its canary coarse.

**Test.** `InspectionRoom.IsLeftByQueriesThatEachNeedTables`, `IsLeftByTheFirstRequest` and `IsLeftOnTheSmallestProfile`.
