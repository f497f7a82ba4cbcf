# A light result takes 3.1 s after its owner dies in a surge

Fixed: [the cursor now tells a successor the owner's price](bystander-throttled-in-takeover.md).

**Found by** the lead, with `simulate --seeds 10000`. Seed 2075: `standing_0, window 3: took 3.116 s as stream 3 died 0.376 s before the close`. The limit is 3 s. The result is exact.

**Cause,** from `SPDLOG_LEVEL=trace build/simulate --replay 2075`:

- Without the failure the result takes 482 tuples, in four parts, and 0.54 s. It is light by 2 tuples: half a second's share is 484.
- The owner dies 24 ms after it has placed the parts. The peers work on them, and that work is lost, but has used their budget.
- The successor begins 1.2 s after the close. It knows only the reservation of 58 tuples, not the owner's price of 380, so it runs the query whole.
- Its budget is busy with the surge. It takes six rounds and 448 tuples, and most rounds wait for room. The last leaves at 3.04 s.

**No fix was tried.** The successor would need the owner's prices, or the orphaned parts' findings. Both change the protocol or the scheduler, and there was no time to check that.
It was not checked whether the light results on the successor fit in one second of its share, which the promise assumes and the checker does not test.

**Test.** `Simulation.ALightResultIsPromptWhenItsOwnerDiesAfterPlacingItsParts` runs the seed. Any change may reshuffle a seed, so its passing would not prove a fix.

## Still open, and more frequent with the one rule

Two of seeds 0 to 1,599 show the same kind of fault. In 993 the successor's run was granted nothing from 1.4 to 3.0 s, and ended `throttled`.
In 1363 a part waited a second for room, and the result took 3.7 s. Treating a light run as reserved until it has spent its reservation mended neither.
Nor did keeping a quarter of the share free while a takeover looms, and a sixteenth otherwise, as the old ranks did. The cause is not known.

## With credits

Those two seeds pass, and three others of 200 to 1,599 fail: 1072, 1232 and 1503. Only 1072 was traced, and it begins as 2075 did.

- The owner's price was 416 tuples, and the result takes 267. The successor knows only the reservation of 115.
- Its first round, 1.16 s after the close, is granted 143 tuples. The answers come to 238, and the second round leaves only at 2.42 s.
- The last round is granted 6 tuples at 2.43 s, with 35 free, yet the result is ready only at 3.11 s. That wait is unexplained. The room that credits leave for other runs is a suspect.

They pass since the cursor holds the price. `Simulation.ASuccessorKnowsWhatALightResultTakes` runs 1072 and 1232.
