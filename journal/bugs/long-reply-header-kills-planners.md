# One answer of a webhook ended every planner in turn

**Found by.** The independent model tester `clients` (`long_reply_header_kills_planners`).

**How it showed.** A receiver answered with a header field of 70,000 bytes. The leader aborted, and so did each successor, as it posted the same event.

**Cause.** The client allowed 1 MiB of header, but Boost.Beast throws on a single field of 64 KiB. It also throws on such a field in a request, which a long token or event id could make, and the client buffered a chunk extension without limit.

**Fix.** The client uses [the new parser](long-trailer-kills-planner.md) with a bounded buffer, drops a receiver's body as it comes, and fails a request whose own field is too long.

**Test.** `HttpClientTest.TakesAFieldOfOver64KiBInAHeaderOrATrailer`, `GivesUpOnALineThatNeverEnds`, `RefusesToSendAFieldOfOver64KiB`, and the fuzzer `http_fuzz`.
