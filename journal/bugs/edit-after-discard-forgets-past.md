# After `set-time --discard`, an edit cost a query its past

**Found by** an independent model tester of the fixes.

**How it showed.** A query with `earlier` had been edited under the wrong time. After a later edit of a label and a restart of its stream node, `exact` results listed steady keys as new.

**Cause.** The plan's date for the start of the past stayed in the future, and every later version inherited it. So did the dates of a long query's former tables, which `previous` would go on reading.

**Fix.** Both are taken back with the plan's other dates.

**Test.** `RewindTest.APastAndFormerTablesOfTheFutureAreTakenBackToo`. It failed when we undid the fix.
