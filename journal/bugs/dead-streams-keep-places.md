# Streams of vanished clients kept their places

**Found by** an independent model tester.

**How it showed.** Forty clients lost their address without a FIN. When they came back from another, 16 got 429 for ten minutes.

**Cause.** The deadline of 30 s was renewed whenever the kernel took a heartbeat, and TCP sends no keep-alive probes while data is unacknowledged.

**Fix.** The API's sockets have a `TCP_USER_TIMEOUT` of 30 s.

**Test.** `HttpSharesTest.AStreamEndsWhenItsClientVanishes`, whose client drops all packets with a socket filter. It failed before the fix.
