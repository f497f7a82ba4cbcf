# A restore made an ended alert page again

**Found by** an independent model tester (`restore_reopens_ended_alert`).

**How it showed.** A backup from the first second of an attack of 25 s was restored. Alertmanager paged, and the history got a second `end`, which said 1 s.

**Cause.** The restored store had the alert open, and nothing looked for its end.

**Fix.** In a new epoch, a planner looks for the ends of open alerts before it judges results or runs outputs. They are in the history, or with its copy of the open alerts if they were too new for the archive. Such an alert stops firing, and repeats that very `end`, which the history shows once. Dropping it without an event was rejected, as a receiver that was away, or a `watch --from oldest`, would then never get one.

**Cost.** After a restore, or with a hung disk, alerts and outputs wait up to 10 s. The copy grows by up to 1 MB.

**Test.** `EndedBeforeRestoreTest`.
