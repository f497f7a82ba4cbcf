# Bodies that never came kept changes out

**Found by** an independent model tester.

**How it showed.** Six of eight changes of 130 bytes got 429, as they had no `Content-Length`. A read token that announced 256 MiB and sent nothing stopped `query add` at a terminal, and a limited write token could stop its own revocation.

**Cause.** A body was charged what it announced, or 208 MiB if it announced nothing. The room was divided by route and not by token, so the dry run that `query add` makes first competed with readers.

**Fix.** A body is charged as it arrives, and one of up to 64 KiB not at all. Lesser tokens have half of the room, and each at most one whole body. The four places for dry runs had the same flaw, and are now shared out by token too.

**Cost.** A body's buffer grows by doubling, so a large one is copied about once more. Up to 12 dry runs run at once, where 4 did. Two lesser tokens together can still keep out the large bodies and dry runs of other lesser tokens.

**Test.** The three `HttpSharesTest`s of bodies, and `RightsTest.ReadersDryRunsLeaveRoomForEachOtherAndForOperators`. All failed before the fix.
