# A 200 with long headers counted as a failure

**Found by.** A new independent model tester of the clients (`webhook_2xx_retried`).

**How it showed.** One event was repeated, and no later one came.

**Cause.** The HTTP library takes 8 KiB of headers by default.

**Fix.** The client takes 1 MiB.

**Test.** `HttpClientTest.TakesAnAnswerWithLongHeaders`.
