# One request with a long trailer ended a planner

**Found by.** The independent model tester `clients` (`long_trailer_kills_planner`).

**How it showed.** A chunked request with a trailer field of 70,000 bytes, sent with any token, made the planner abort with `std::length_error`.

**Cause.** Boost.Beast applies its limit on headers neither to trailers nor to chunk extensions, and its container of fields throws on one of 64 KiB, from inside the event loop. Reading its parser showed one more gap: the limit holds for each read, so a header that comes one short field at a time had none, and that needs no token. My first attempt to show that failed, as each piece must end with the next field's first letter. The release then took a header of 160 kB.

**Fix.** Both ends now parse into `net::HttpParser`, which keeps fields in plain strings, counts the header and the trailer together, and reports an excess as an error code. The read buffer has a maximum size. Catching the exception was no option, as it is thrown from the event loop, where no connection is known.

**Test.** `ServerTest.TheLimitOfAHeaderHolds*`, and the fuzzer `http_fuzz`.
