# A steady flood that passed two switches counted twice

**Found by** an independent model tester of the fixes (`steady_flood_transit_unseen`).

**It showed** as `exact` 60,000 for 30,000 datagrams of one flow.

**Cause.** Identifications wrap, and the comparison dropped each packet that a capture had twice.

**Fix.** Such a packet's sightings are split at pauses of over half a second. A stretch that has it once at each switch speaks for transit. A stretch that has it more often speaks against, as do lone sightings at different switches. Eight more packets for than against refuse the captures.

**Still open.** A flow of equal datagrams whose identifications wrap within half a second, or twelve times in a window, is not compared (`KnownBugIdentificationsThatWrapWithinHalfASecondHideTransit`).

**Tests.** `RepeatCheckTest.AFloodInTransitIsRefusedThoughItsIdentificationsWrap`, and `AFloodThatIsSpreadOverTwoSwitchesIsNotInTransit` against false refusals.

**Since then.** Such a flow is [now compared](steady-delay-shows-transit.md).
