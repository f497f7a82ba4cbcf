# A new authority's certificate named no host

**Found by** the independent model tester `deployment`.

**How it showed.** After `certs --out EMPTY --cluster FILE`, no node would accept another.

**Cause.** `--cluster` took only the switches' names from the file.

**Fix.** It takes the hosts too.

**Test.** `CertsTest.test_a_new_authority_names_the_hosts_of_the_cluster_file`. It failed before the fix.
