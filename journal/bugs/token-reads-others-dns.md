# A customer's token read others' DNS packets through `dns.a`

**Found by** an independent model tester (guards).

**How it showed.** A token with one /24 filtered on `dns.a in` that net, and read 378 packets with neither address in it, payloads included.

**Cause.** `KeepsToNets` took any column that was compared with the token's prefixes, and `dns.a` is the one address field that is neither a source nor a destination.

**Fix.** Only a source or a destination counts. Questions about the past use the same function. A query that 0.8.0 admitted goes on, so the changelog says to look for such.

**Test.** `RightsTest.ALimitedWriterAsksOnlyAboutItsNets`. The tester's script exits with 0.
