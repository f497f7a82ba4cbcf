# Past 1,000 alerts, no event said who the other victims were

**Found by** the list of known bugs at the start of the round.

**How it showed.** In `kestrel-mixed`, 1,804 of 13,880 victims had an alert. The rest were only counted in the alert without a key.

**Cause.** A query's alerts and one window's events must fit in one transaction.

**Fix.** The limit stays, and the shared alert's events name its keys, 80 kB in each window. Remembering each named key could take 700 kB of the transaction, so the state has only digests of 2,048 buckets, and some keys are named twice.

**Cost.** While its keys change, the alert has a large `update` in every window. Of a pulse that lasts one window, events name about 3,900 IPv4 victims, and say how many more the result has.

**Tests.** `SharedKeysTest`, which replaces a test that wanted an alert of its own for each victim.
