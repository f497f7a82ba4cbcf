# ESP that waited in a queue counted again

**Closed** by [the capture rule](../capture-rule.md), which replaced the code and the tests below.

**Found by** the `r-inputs` tester, an independent model (`queued_esp_counts_twice`).

**It showed** as an `exact` 200 for 100.

**Cause.** ESP had to leave within 1 ms, but it is captured behind the queue.

**Fix.** It may take a second, as any forwarded packet may.

**Cost.** A capture of a host that sends ESP of its own is degraded more often.

**Test.** `CaptureIndexTest.IpsecWithoutAnInterfaceOfItsOwnIsInDoubt`.
