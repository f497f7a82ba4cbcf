# Live transit with an uneven delay counts twice (open)

**Found by** an independent model tester of the fixes.

**How it showed.** All packets passed two switches through a queue of 0 to 100 ms, and six results of six were exact doubles.

**Cause.** By reading, [the rule against short pulses](live-transit-counts-twice.md) needs most delays to agree within 10 ms. It also applies that to TCP packets with equal sequence numbers, which do not match by chance.

**Fix.** None was tried yet.

**Test.** `RecountsTest.KnownBugTransitThroughAQueueIsFound`.
