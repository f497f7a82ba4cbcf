# A webhook that answered 200 with a broken body got one event for ever

**Found by** the independent model tester `t-clients` (`webhook_2xx_stuck`).

**How it showed.** A receiver sent a whole `200` header, and then no `Content-Length` on a connection that stayed open, or too short a body, or a reset.
It got the first event again and again, and `run` exited with 1.

**Cause.** The HTTP client failed an exchange whose body failed, although a webhook uses only the status.

**Fix.** For a webhook, a whole final header is the answer. The body gets one second, so that the connection can be kept. After that, or if it fails, the connection is closed.
We did not go on at the header itself: the next post would then open a second connection, which a receiver with one thread does not serve.

**Cost.** A receiver whose bodies never end takes one post a second. One that sends its body over a second after its header finds the connection closed.

**Tests.** `SloppyReceiverTest`.
