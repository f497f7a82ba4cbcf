# A link to a sibling folder defined its queries twice, and a config of only a byte order mark passed

**Found by** a reader of the code, as a lead, and confirmed by the tester `t-operator`.

**It showed** as "`p` is already defined" for a folder with `current -> 2024`, and as a run on the defaults with an empty file that Notepad had saved.

**Cause.** Only links to folders were remembered, not the folders that were reached directly. The test for an empty file knew only white space.

**Fix.** Each file is read once, by its true path. The mark is skipped before the test.

**Tests.** `ReadSources.ReadsAFileOnceThoughLinksLeadToItToo`, and `test_an_empty_config_is_refused` in `store_test.py`.
