# A run fetched one sample until its tuples were spent

**Found by** listing the inexact results of `kestrel-hostile`, seed 601, at an eighth of the rate. A customer's `many_source_ddos` took 3 million tuples in 147,641 rounds.

**Cause.** As far as the asks show, a benign host's repeats had passed the cache, so one switch held far more of its sample than the run expected. The answer was cut off, a sample cannot be resumed, and nothing limited the tries.

**Fix.** A switch sends each pair of a sample once, and a run tries a bounded number of times. If the key has lost spills and its sample shows few elements, a [draw](../draws.md) of its thin sample clears it.

**Test.** `DistinctCountsTest.AKeyWhoseRepeatsOverranItsDenseSampleIsClearedByItsThinOne` failed before, with an undecided key. It does not show the endless loop itself.

## A draw that was priced from before the flood

Simulator seed 65 showed a light result that was divided as a heavy one, and then throttled when a node paused. Its run chose a draw by summaries of a calm window, which made it seem free. The draw then had 460 tuples, where a scan took 100.
A run no longer chooses a draw by summaries that its last scan contradicts.
