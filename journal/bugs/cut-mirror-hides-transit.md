# A cut mirror blinded the check for transit

**Found by** an independent model tester (oncall).

**How it showed.** With one mirror cut at 128 or 96 bytes, all packets counted twice in `exact` results.

**Cause.** A mark held a hash of up to 84 bytes of the IP payload, which two mirrors cut at different places.

**Fix.** A mark rests on the first 20 bytes of the IP payload. For a packet without an identification, the transport's checksum stands for the rest.

**Cost.** Datagrams without an identification or a checksum that differ only further on look equal, and prove nothing.

**Still open.** IPv6 that only one of the mirrors cuts before byte 74 does not match.

**Test.** `RecountsInTraffic.APortWithAHundredth…`, half of whose runs are cut, and `EachKindOfCopy`.
