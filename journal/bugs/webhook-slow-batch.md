# A slow batch webhook got the same batch for ever

**Found by.** The `clients` tester, an independent model (`webhook_slow_batch`).

**How it showed.** 500 events at 25 ms each took longer than the 10 s that a post was given.

**Cause.** A timeout did not make the batch smaller.

**Fix.** A post gets 40 ms more for each event. A timeout halves the batch, and it grows after a full one was taken within 10 s. A first fix asked for half of its time, and a new model tester (`webhook_batch_stays_one`) showed that a receiver with a fixed delay of 5.5 s then stayed at one event a post. Starting with small batches was rejected: a receiver with a fixed delay would never have got large ones.

**Test.** `ServerTest.ABatchThatGetsNoAnswerInTimeIsSentAgainInSmallerOnes` and `BatchesGrowAgainForAReceiverThatIsAlwaysSlow`.
