# A new cluster's `up` returned while a member was about to be started over

**Found by** CI, once the end-to-end tests ran side by side.

**How it showed.** Two tests killed etcd 2 straight after `up`, and it did not stay down. A loop of `up`, `status` and a kill showed it once in about 300 rounds, and once `status` had no process for a member.

**Cause.** A founder runs etcd once to begin its log, and then again for good. If the other two have a leader by then, the first run has a quorum, which was all that `up` asked for. The tests killed that first process.

**Fix.** `up` also waits until each member's guard says that it serves.

**Wrong guesses:** that the guard was stuck in a call to its dead etcd, or took the death for a lost quorum.

**Test.** The two tests of `BadDiskTest`, and every other that kills a member after `up`. None shows it every time.
