# A test's links carried the kernel's own frames

**Found by** CI, once, in `LiveSource.AFrameFromBeforeTheClockWasSetBackHoldsUpNoOther`. It read a packet that it had not sent, and that was not UDP.

**Cause.** A link that comes up with IPv6 sends neighbour and router solicitations and multicast reports, at random times in its first seconds. One came between the test's two readings. Three other files had each turned IPv6 off for themselves.

**Fix.** `WithAPair` turns it off for every link of every test, before there are any. No expectation changed. The test is stricter for it, as a stray frame could also have been the loss that it waits for.
