# An etcd member that hung was never removed

**Found by** the independent model tester `deployment` (`hung_disk_is_never_lost`).

**How it showed.** Member 0's file system was frozen. Member 1 was restarted 70 s later, and the store waited for all three.

**Cause.** Only a member whose guard was silent counted as lost, and this guard still answered.
A second fault lay behind it. That guard goes on saying that it votes, so the member that stayed would have waited 64 s more for a quorum with it.

**Fix.** A member that follows neither of the other two as its leader is [removed like a silent one](zone-lost-link-by-link.md). A member that has served counts as voters only those that its own log has.
A first version waited 45 s, and up to 60 s while a connection to the member was full. On overloaded cores the script's 70 s passed without a removal, so the waits are now 40 and 48 s.

The tester's notes had a like case, from reading: a read-only disk could be chosen to start again and again. It now counts as a full one, on which the others do not rely.

**Tests.** `ThreeMembersTest.test_a_member_that_hangs_is_removed_so_that_another_may_restart`, `GuardRulesTest.AMemberThatHangsIsNoVoterOnceItWasRemoved` and `ThreeMembersTest.test_a_read_only_disk_holds_nobody_up`.
