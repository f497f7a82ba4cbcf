# A customer's alerts reached another customer through Alertmanager

**Found by** an independent model tester (outlets).

**How it showed.** A limited token's query had a key column `customer`. That replaced its label in Alertmanager, which paged the customer of the cell's name.

**Cause.** Only the token's own label was checked. By reading, the token could likewise give its query a label by which other tokens are limited, and so put it into their view.

**Fix.** A limited token's query may have no key column, and no other label, with the name of a label that any token is limited to. Names are compared as Alertmanager gets them.
Letting the label win in Alertmanager would have changed a documented rule for everybody's queries.

**Cost.** A reseller must rename such a column, and a customer's token can no longer edit a query that also has another kind of token's label.

**Test.** `RightsTest.ALimitedWriterCanNeitherBlockNorPageAnybodyElse`. The tester's script exits with 0.
