# Wrong clocks, translation and fast floods hid transit between two captures

**Found by** independent model testers of the check for packets in two captures.

**How it showed.** Two captures with the same packets were accepted, and counted twice in `exact` results, if their clocks were a second apart, if addresses were translated between them, or if one flood's identifications wrapped within half a second.

**Cause.** The only evidence was a packet with the same ends, once at each switch, within half a second.

**Fix.** `DelayPoll` takes the delays between equal packets that have lost hops on the way. If most of the possible passages have one delay to within 20 ms, beyond what the spans beside it have, the captures are refused. TCP packets are also matched without their ends.

**Test.** `TransitIsFoundThoughTheClocksDiffer`, `TransitIsFoundThoughItsAddressesAreTranslated` and `SoIsOneWhoseIdentificationsWrapWithinHalfASecond`, which were all expected to fail before.

**Still open.** Translated datagrams are not matched (`KnownBugTranslatedDatagramsAreFoundInTransit`): two senders of one flood that count their identifications at one pace give the same bytes. Nor are packets with equal hops under a wrong clock, which look like SYNs that are resent after a second.

**The first form refused valid captures,** as a new tester showed: ten of 4,000 SYNs that were resent by another way after a second, and two bots with the sequence number 0. A steady delay now needs a twentieth of a sample, and translation needs a sequence number (`AFewSynsThatAreResentByAnotherWayAreNoTransit`).

[One rule](../capture-copies.md#one-rule-for-late-many-and-rewritten-copies) has since replaced `DelayPoll`. It finds translated datagrams that have identifications.
