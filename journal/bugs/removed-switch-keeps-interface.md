# A cluster that had replaced a switch could not start after the upgrade

**Found by** an independent model tester of the fixes.

**How it showed.** `up` said that two switches would read one interface.

**Cause.** Our own check, added with [another fix](bridge-and-port-count-twice.md). A local cluster's file keeps its removed switches.

**Fix.** The check was undone. It must know the members, which reading the file does not.

**Test.** `LiveTest.test_two_switches_never_read_the_same_frames`, which came with [a check that does](two-switches-read-one-link.md).
