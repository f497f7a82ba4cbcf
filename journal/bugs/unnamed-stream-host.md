# A stream node whose host the certificate does not name half worked

**Found by** an independent model tester, as a lead.

**How it showed.** With the manual's `certs` step left out, the node ran and owned queries, as it dials the others. `status` called it `down` and gave no reason, while `/v1/status` did not.

**Cause.** Those who dial a node check its certificate for the host, and nobody else did.

**Fix.** The node exits with 2, and says which command to run.

**Test.** `test_a_stream_node_that_nobody_could_call_says_so`.
