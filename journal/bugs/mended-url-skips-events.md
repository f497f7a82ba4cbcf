# Mending a webhook's password skipped the events that it had missed

**Found by** an independent model tester of the operator's tools (`webhook_password_loses_events`).

**How it showed.** A receiver answered 401 for longer than the retention. With the new password in its URL, it never got three of four events.

**Cause.** An output is known by a hash of its URL, so the mended one was new, and started with what the store held.

**Fix.** An output without a cursor takes over that of one which was failing at the same scheme, host and port, and is no longer configured. Leaving the login out of the hash would have missed secrets in the path.

**Tests.** `OutputCursorTest.AMendedUrlGoesOnWhereTheFailingOneWas`.
