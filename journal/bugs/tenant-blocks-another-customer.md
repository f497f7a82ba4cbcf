# A customer's token had the blocker drop another customer's traffic

**Found by** an independent model tester (outlets).

**How it showed.** A query that filtered on the customer's own sources, was keyed by destination and had the label `block` got a rule against somebody else's web server.

**Cause.** The nets limited which packets a query read, but not what its rows named. The blocker trusts `block` and four column names, all of which the token chooses. A column of such a name can also be a renamed source, a literal, a table's cell or a wider prefix.

**Fix.** With `block`, each such column is traced back through the steps, and must come from a filter to the token's nets, still inside them after every `prefix()`. A group's prefixes can grow to a /24 or a /48, so a grouped query needs whole ones.
Refusing the label to limited tokens would have ended the documented use for a customer's own victims. A mark on events would have protected only receivers that were changed to read it.

**Left.** One customer's real victims can still fill the example's `--max-rules`.

**Test.** `RightsTest.ALimitedWriterCanNeitherBlockNorPageAnybodyElse`. The tester's script exits with 0.
