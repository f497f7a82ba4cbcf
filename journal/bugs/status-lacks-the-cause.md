# `status` and the log did not say why a switch was missing

**Found by** an independent model tester (oncall, in three finds).

**How it showed.** `status` exited with 0 beside a dead link, asked to drain a switch whose mirror cut a query's payload, and a second read failure was not logged.

**Cause.** Only the switch knew its causes. `status` read four results, and the log took only the first failure.

**Fix.** A switch reports each cause that lasts into a third window, with its first window, and `status` prints it. Each change of a read failure is logged.

**Cost.** None was measured.

**Still open.** `query why` does not give the cause. For a switch that is missing for a reason that it does not know, `status` still reads only four results.

**Test.** `SwitchNodeTest.SaysWhyAndSinceWhenItLacksTheSamePartOfEachWindow`.
