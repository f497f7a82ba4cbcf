# A switch's joining reset the queries whose filters match it

**Found by** an independent model tester of the core (`join_resets_room`, `join_refused_for_registers`).

**How it showed.** A query with `switch contains "switch-"` was `refining` for five windows after a switch joined. With registers short, the switch was refused.

**Cause.** Such a filter is a list of ids, so the query is compiled again. Its taps were replaced by fresh ones: they had training's loads, uncut needs, and a new id, which owns the pins.

**Fix.** A tap keeps all but its match. Its view gets a new id, as before.

**What nearly went wrong.** A tap's id is a hash of its source, and two versions with one id read one view. A kept id could have met a later version that lists the old switches,
and counted the wrong packets for it. So these ids also hash the number of switches, and a query with two versions in the plan gets new ones.

**Cost.** Such a query loses its pins if it is replaced after a join, or has two versions in the plan at one.

**Tests.** `JoinTest`. Its first two tests failed before; the other two guard the ids.
