# `reference` took hours on a surge whose distinct counts lie near their thresholds (K25)

**Found by** a check of `kestrel-surge`, seed 503 ([counting rules](../counting-rules.md)).

**Cause.** The sieve bounds a distinct count from below by the rows that were the first to set their bit. With one bit for each row, that is 6% short or more.
A surge's victims are within 0.1% of each other, so a threshold inside that gap left every one of them to be counted exactly, in as many readings as memory needs.

**Fix.** A row sets up to seven bits of one word, in up to two bytes a row. It is still counted at most once, and the gap is 0.1 to 1%.

One window at a hundredth of the rate and of 14 GB, with 40 victims of the full size, 2.351 million sources each. CPU seconds, on a busy machine:

| threshold | before | after |
|---|---|---|
| 2,300,000 | 121 | 20, and the same bytes |
| 2,340,000 | | 17 |
| 2,351,000 | | 93 |

At a fortieth of the rate, a surge window of seed 503 with all 500 queries took 255 CPU seconds and 6 GB before the fix. The full size was not run again.

**Left.** A threshold among the victims' own counts, as in the last row, needs their exact sets: 20 bytes a pair, over several readings. No bound can decide that.
`SieveTest.KnownBugHostsAtAThresholdTakeFewReadings` shows it: sixteen hosts of 60,000 sources take 16 readings at a threshold of 59,999, and at most four at 50,000. The answers are right.
Writing the pairs to disk would save the readings, and was not tried.

**Cost.** The filter may take twice the memory, within `--memory`.

**Tests.** `SieveTest.HostsJustOverAThresholdAreSettledToo`, which took 12 readings and takes 2, and `SightFilter`.
