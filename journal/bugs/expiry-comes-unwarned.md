# `status` did not warn of the running nodes' certificates

**Found by** the independent model tester `deployment`.

**How it showed.** After any `certs` command it said nothing, and a minute later the whole cluster failed.

**Cause.** Only the caller's own file was looked at.

**Fix.** Each node reports the certificate that it has loaded, and `status` warns of it.

**Wrong at first.** `status` exited with 1 for it. The tester's script, like any that waits for a healthy cluster, then never got started.

**Test.** `CertsTest.test_status_names_a_node_whose_own_certificate_is_about_to_expire`. It fails on the last release.

**Left.** A host that runs only etcd reports nothing, and the API's health does not have these problems.
