# A switch with several threads corrupted its heap without AVX-512

**How it showed.** A benchmark on an AMD EPYC replayed captures of 15 million packets with two packet threads. 11 of its 18 runs failed, on 1e80968 and later code alike.
None of 8 failed on a Xeon, until Highway was told to leave out AVX-512: then 4 of 8 did, in `free` and `malloc`. With a guard page after each allocation, 6 of 6 stopped in `TableState::ReleaseSpent`.

**Cause.** A worker sets aside the updates that may spill, counts them, and then looks at their regions. But counting squeezes the list in place, a whole vector at a time.
AVX-512 fills the unused lanes with 0, which is a region of every table. The other instruction sets repeat a leftover word, which may be a region that only another table has.
`ReleaseSpent` then wrote a 0 past the end of an array. Release 0.6.0 has the same lines.

**Fix.** The regions are copied before they are counted. 12 of 12 runs then passed without AVX-512, half of them with guard pages.

**A wrong guess** was that the leftover word is `kNoRegion`. A test that was built on that passed without the fix. It takes two tables with different numbers of regions.
The tests of each instruction set had one worker, and those of several workers ran only on the best set.
