# History by key failed across an edit of the key's columns

**Found by** an independent model tester of the clients.

**How it showed.** After a query's key went from `ip.dst` to `net.dst`, its graph was empty and `history --key` ended with an error.

**Cause.** One result that lacked the column failed the whole page.

**Fix.** Such results are given whole, as to leave them out would hide rows. The key is an error only if it fits no result of the page and not the running version. Later pages take any key that names its columns.

**Test.** `PastRoutesTest.AKeyIsFoundThoughAnEditChangedItsColumn`.
