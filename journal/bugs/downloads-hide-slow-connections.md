# Ordinary traffic hid a slow-connection attack

**Found by** the independent model tester `use`.

**How it showed.** 3,000 dripping connections gave no row on a server that also served downloads.

**Cause.** Both templates compared the dripping connections with all of the server's inbound bytes, bare ACKs included.

**Fix.** They count the connections that send only tiny segments: those that send any data, less those that send a large segment. A row needs over n of them, and one for every ten others.

**Test.** `StockTest.SlowConnectionsAreFoundOnABusyServer`, for all three forms, with downloads, uploads, ordinary requests and an innocent server. It failed before the fix.

**Not taken.** Leaving out only the ACKs lets one upload hide the attack. "More dripping connections than others" lets 100 requests a second hide it in a window of a minute. An anti join by connection has no threshold, so every connection would be fetched.

**Stored queries.** A stored query names a stock template without its text, and is compiled again when members change. It would have changed its meaning within a version. The old texts therefore stay, as `former_NAME`, and a stored text that lacks the template means those. New queries are stored with the template written out. Scenarios and benchmarks call the old texts, so their workloads are unchanged.

**Cost.** Three distinct counts in place of one and a sum. On six windows of `small-calm` with n = 20, that is 1,546 tuples a second against 716. Neither text gave a false row there.
