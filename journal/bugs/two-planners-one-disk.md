# Two planners on one host counted as two disks

**Found by** an independent model tester of the operator's tools (`two_planners_one_disk`).

**How it showed.** With planners on two hosts and one host down, the store deleted windows that only the other had. The loss of that disk then lost them.

**Cause.** Without zones, any two planners' copies made a window safe.

**Fix.** Without zones, each host is a zone.

**Cost.** With two hosts, the store keeps all results while either is down.

**Tests.** `HistoryFolderTest.TwoOnOneHostAreInOnePlace`, with the older `ArchivesTest.TheStoreKeepsWhatOnlyOneZoneHasArchived`.
