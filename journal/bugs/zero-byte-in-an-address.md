# An address ended at a zero byte

Fixed. The archive's fuzzer found it in its first 20 s, through the key that `history --key` shares with `query why`.

`ParsePrefix` gave its text to `inet_pton`, which stops at a zero byte. So `192.0.2.1`, a zero and any other bytes passed as an address.
A typed key escapes its texts, but keeps an address as it was typed. If those bytes were not UTF-8 and the key had two readings, writing it as JSON threw an exception that nothing caught.
The API passes a reader's `key` to that code, so a planner was open to it.

`ParsePrefix` now refuses a zero byte, for every caller. `KeyFilterTest.AnAddressDoesNotEndAtAZeroByte` failed before that.
