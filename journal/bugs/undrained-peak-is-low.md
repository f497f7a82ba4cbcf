# An alert that was suspected after a drain gave too low an exact peak

**Found by** the fault test `mixed`, in a run that was meant to check early alerts.

**How it showed.** Four `update` events of one query with `previous` had a peak such as 2,008 with `peak_exact`, though the alert's first window had a true row of 4,038.

**Cause.** A row starts only a suspected alert while its result has `back_from_drain`. When an alert becomes certain, it drops its peak, as a suspect's values bound nothing.
Every other suspect is in doubt, which also clears `peak_exact`. This one was an exact row, so the flag stayed. The first guess was that a notice had caused it, but none of the four alerts had an early event.

**Fix.** The peak is dropped only if the key has been in doubt.

**Test.** `AlertRulesTest.AnExactRowThatWasSuspectedAfterADrainCountsTowardsThePeak`.
