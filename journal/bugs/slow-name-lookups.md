# One slow host name held up connections to all others

**Found by** an independent model tester of the operator's tools (`lost_name_blocks_dials`), and one of the clients (`slow_dns_late`).

**How it showed.** With a lost host whose name got no answer, `status` called every healthy node down, and the store did not come back after a restart. With a silent first name server, the loss of one etcd member made results 7 to 30 s late.

**Cause.** Asio does all of a process's lookups on one thread, in order, and each connection made one. A dead node is dialed again and again, so the queue never emptied.

**Fix.** Each name has at most one lookup at a time, on a thread of its own. A name that was found before waits 50 ms for it, and then uses its last addresses. They are forgotten only when the name server says that there is no such name.

**Test.** `NamesTest`. It replaces the lookup, which the old code had no place for, so only the scripts were seen to fail.
