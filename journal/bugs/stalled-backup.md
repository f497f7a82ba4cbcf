# A `backup` that stopped reading stopped all results

**Found by** the `t-operator` tester, a model (`stalled_backup`).

**How it showed.** `backup` was suspended in mid-copy. Its member's file grew to the quota while the others' stayed at a quarter, and results stopped.

**Cause.** etcd reuses no page while it sends a copy, and waits for the reader for ever. The only timeout was in the stalled process.

**Fix.** A guard starts its member over if for ten seconds it uses half the quota, and twice as much as each other voter. Only one member can be in that state.
Downloading in a child process would survive Ctrl-Z, but not a hung mount.

**Cost.** One more question to etcd each second. The member copies the store again.

**A learner.** A reviewer read that the rule counted a learner as a lean voter. So while one copied a store that took half the quota, both voters could start over at once.
A unit test showed it. The rule now asks who votes.

**One member** has nothing to compare with. Its guard reads etcd's metrics instead, and starts over if the file takes half the quota while a copy has sent nothing for ten seconds.
That `backup` fails. One that trickles is not cut off. `LoneMemberTest` shows it.

**Test.** `GuardRulesTest.AMemberStartsOverIfOnlyItsOwnFileSwells` has the rule. The script, which takes minutes, shows the whole.
