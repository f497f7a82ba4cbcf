# With one link cut, a restart chose two members that could not reach each other

**Found by** running `test_the_member_between_two_that_cannot_hear_each_other_may_restart` among eighteen tests at once on four cores. It failed in 7 of 30 runs.

**How it showed.** Two members started, found no quorum, stopped, and started again, for as long as the link was cut. The third waited.

**Cause.** If one log is further than both others, it starts with just one of them. Its guard knew both disks, one of them [through the third guard](guard-review.md), and chose by their logs alone. The logs are mostly equal, and all three then start, which hid this.

**Fix.** Among disks that are fit, the guard prefers a member whose guard it hears itself. So it does in choosing whom to copy its disk to. Which log is first does not depend on that, so still only one guard acts.

| option | why not |
|---|---|
| Start all three | Two old logs could elect one of themselves. |
| Take turns between the partners | Every other attempt would fail, and each takes seconds. |

**Tests.** `GuardRulesTest.TheFurthestLogStartsWithAMemberThatItCanReach`, and `test_the_longest_log_starts_with_a_member_that_it_can_reach`, which failed in 2 of 4 runs before.
