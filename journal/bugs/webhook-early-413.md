# A webhook that refused a batch by its header was stuck

**Found by.** The `clients` tester, an independent model (`webhook_early_413`).

**How it showed.** The same batch was sent for ever.

**Cause.** A failed write ended the exchange, though the answer had come.

**Fix.** The answer is read after a failed write, and counts unless it is a success.

**Test.** `HttpClientTest.GetsARefusalThatComesBeforeTheRequestIsWritten`.
