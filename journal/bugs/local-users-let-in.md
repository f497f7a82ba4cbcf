# Without socket diagnostics, a local cluster let in every user

**Found by** reading. It was documented.

**Cause.** A peer whose owner the kernel would not name counted as this user's. That also held while a process was out of file descriptors.

**Fix.** Such a peer counts as another user's. On such a kernel, a cluster without credentials does not start, and the error names the one-word edit that turns them on.

**Tests.** `LocalUsersTest`, which forbids netlink sockets to a thread.
