# The preview took the largest key's pin in every second window

**Who found it.** The independent model tester `audit`.

**How it showed.** On switches with few pins, a steady key at 20 times the threshold was inexact in about half of the windows.

**Cause.** A preview lists the heavy keys that have no pin. Its list came after the run's and went in front, so it could push out all of the run's keys, whatever their size. The next preview swapped them back.

**Fix.** A preview's keys take turns with those that a run has asked for in the same window, and the run's lead. So the larger half of the run's keys keep their pins, and a new flood gets at least the other half. All switches apply the same order, so they agree.

A preview's focus is marked by `adds_skips` without skips, which a switch of 0.8.0 ignores. A new field would have changed the format in which a switch hands its pins to its next process.

**Cost.** Where the run wants every pin and a flood has more victims than half of them, the rest are pinned one window later.
On `small-surge`, seed 101, 97.5% of results are exact before and after, and 75.5% of attack rows are named, for 75.6%. Twelve windows of `small-storm` at 300,000 packets a second are all exact with both.

**Still open.** A smaller key from a preview can still displace one in the lower half of the run's list. Merging by size needs sizes in both lists.

**Tests.** `TapsTest.APreviewLeavesTheLargestKeysTheirPins` and `APreviewTakesAllThePinsThatNoRunAsksFor`. `KnownBugSmallerKeysFromAPreviewDisplaceNoneOfTheRuns` shows the rest.
