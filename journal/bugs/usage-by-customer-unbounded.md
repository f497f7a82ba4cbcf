# A sum by customer had no upper bound beside a router

**Found by** an independent model tester (samples).

**It showed** so: `[622377384, null]` for a customer, and a lasting alert without a key.

**Cause.** The switch counts finer keys, and each of any number of unseen keys had the allowance for sampling.

**Fix.** The step that adds keys up runs on the estimates, and its sums are widened once. Switches also give the sum of their undated samples. Capping the unseen keys by one allowance would be wrong: a million hosts with a packet each have no samples.

**Cost.** One more pass over the leaf.

**Test.** `SampledRunTest.ASumOfManyKeysIsAsNarrowAsOneKey`.

## Still open

A sum of a computed value, such as `sum(frame.len > 500)`, has no known limit for one packet, and stays open. So does a query that a surge has divided among stream nodes.
