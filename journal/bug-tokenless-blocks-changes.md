# A caller with no token blocked every change

**Found by.** The `clients` tester, an independent model (`tokenless_blocks_changes`).

**How it showed.** Sixteen idle requests for the page, each announcing 8 MiB, made every POST get 429.

**Cause.** Room was set aside for the body of any request that passed the screen.

**Fix.** The body of a GET is never read. Half of the room is kept for changes, so a read token cannot do it with dry runs. A caller can still hold all 1,024 connections for 30 s at a time.

**Test.** `ServerTest.BodiesThatNeedNoWriteTokenLeaveRoomForAChange`.
