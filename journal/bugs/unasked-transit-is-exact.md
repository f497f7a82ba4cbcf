# Transit counted twice in the past while its switch was drained or cut off

**Found by** an independent model tester (bills).

**How it showed.** Live results named a switch for counting another's packets. It was then drained, or cut off, for 15 s. Questions about those five windows were `exact` and had every packet twice, though the live results were right, and named the switch before and after.

**Cause.** Only a result that has the switch's sample can name it for transit, and the judge took any later commit for the end of that transit.

**Fix.** If transit was found in one of the last two windows that the switch was asked about in time, all windows that nobody asks it about are marked too, until it is asked again.

**Cost.** Those windows are a gap even if the transit ended meanwhile. That includes an outage of the stream nodes, and the time after the last query is removed.

**Test.** `JudgeTest.TransitGoesOnWhileNobodyAsksTheSwitch`.

## Still open

- Transit that begins while the switch is not asked is not marked, nor is it once the switch has restarted in that time.
- If all queries have `every`, switches are compared only at the end of a long window. Until then a question about its windows is `exact` and counts transit twice. Asked again later, it names the switch. Waiting for that would hold a question for up to an hour, so the cure is to compare switches in every window. `JudgeTest.KnownBugTransitInALongWindowThatIsOpenIsNotExact` shows it.
