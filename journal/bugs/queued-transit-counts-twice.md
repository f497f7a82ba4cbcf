# Live transit with an uneven delay counts twice

**Found by** an independent model tester of the fixes.

**How it showed.** All packets passed two switches through a queue of 0 to 100 ms, and six results of six were exact doubles.

**Cause.** [The rule against short pulses](live-transit-counts-twice.md) needed most delays to agree within 10 ms.

**Fix.** Chance puts two equal packets into one switch at least as often as into two, and transit does not. A sample now reports the packets that came twice. Uneven delays count as transit, less four for each such twin. Steady delays count as before.

| option | why not |
|---|---|
| Believe every TCP packet with a sequence number | A flood can have one number, and UDP would stay wrong. |
| Allow jitter in proportion to the traffic's length, or test its order | It misses a burst, which is what fills a queue. Two pulses of different flows would pass for transit. |

**The first form marked clean pulses.** Floods of 0.2 s with random identifications were marked in up to 17 of 1,000 windows, where none had been. So a burst is taken to have two twins more than its sample shows.

**Tests.** `RecountsTest.TransitThroughAQueueIsFound` and the next two, and `test_transit_through_a_queue_counts_once` on real processes. All failed before. `NorIsASmallPulse` guards against false marks.

**Cost.** A sample can take 2 kB, if all its packets came twice.

## Still open

With uneven delays, a burst needs 14 sampled packets, and transit beside a flood of equal packets needs four more for each twin. [A later rule](../live-copies.md) finds both.
The sample of [a long window](transit-early-in-long-window.md) is always judged as a burst.

The rule for steady delays marks a clean pulse of 50 ms in up to 7 of 100 windows, if that is all the traffic. It did so before, and the bounds are true.
