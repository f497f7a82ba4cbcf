# A quoted table within the limit was too large to send

**Found by** the independent model tester `reports`.

**How it showed.** 91.7 MiB passed `query check`, and `query add` said that a body has at most 134217728 bytes.

**Cause.** JSON doubles quotes and line ends, and the limit on a body allowed for a quarter more.

**Fix.** The limit is 208 MiB, which is twice what the files may hold.

**Test.** The `static_assert` in `src/api/limits.h` now demands the factor of two. `ServerTest.HasRoomForTheLargestTableThoughEveryCellIsQuoted` measures the growth on 1 MiB, and asks the server for that much room. The tester's script now passes, with and without its trigger.
