# Housekeeping failed without a word

**Found by** a model that read the code.

**How it showed.** In a unit test, one damaged plan head stopped all deleting and compacting, and nothing said so.

**Cause.** The janitor dropped a survey that it could not decode. The archiver likewise dropped the reason for a failed read, and the replanner that for a failed layout.

**Fix.** The janitor passes over a damaged head, and compacts even after a failed survey. It and the archiver name in `status` any failure that will not pass by itself. The replanner logs its own.

**Tests.** `JanitorTest.ADamagedPlanIsNamedAndStopsNoDeletion`, `ASweepThatFailsIsNamedAndStillCompacts` and `ArchivesTest.ARecordThatCannotBeReadIsNamed`.
