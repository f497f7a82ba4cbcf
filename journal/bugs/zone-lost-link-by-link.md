# A zone that lost its links one by one took the store with it

**Found by** the independent model tester `deployment` (`zone_lost_link_by_link`).

**How it showed.** The leader A lost its link to B, and removed B, which C still reached. When A lost its link to C too, B and C had no quorum. With a firewall that sends resets, the removal took 1.2 s.

**Cause.** The leader judged a member by its own view alone, and took any refused call for a guard that had ended.

**Fix.**
- Every serving guard watches the others, and tells its verdicts in a second frame after its state, which earlier guards ignore. The leader removes a member only if the third guard has given it up too.
- If that guard has not, it gets the leadership. All three then vote, and a member that restarts behind the broken link can catch up.
- A guard keeps the connection of each last answer open. A process that ends closes it and a firewall does not, which tells the two kinds of refusal apart, [if a reset is not taken for a close](reset-taken-for-ended-guard.md).
- A silent member gets 40 s in place of 15. The manual had promised only a minute.

**What stays.** B is cut off from both others until it is removed. If A is then lost before B has rejoined, the store waits, where plain etcd would go on.
No rule can avoid that and keep the other two promises. Suppose that B and C could go on without A, which never hears of it. They acknowledge a write. Then B is cut off again, and C restarts on a copy of its disk from before.
A and C now see just what they would see if B had never returned and C had simply restarted. There they must start, as "one is lost, and later the others restart" is promised. Here that loses a write, with only one old disk.

Once A knows that B is back as a learner, the argument no longer holds, so the time of B's copy could be covered. But A and C could then both take B as a partner, and fork the log. That needs an agreement of its own, and was not built.

**Tests.** `AbsencesTest`, `ThreeMembersTest.test_the_leader_may_lose_its_links_one_after_the_other` and the next. `test_KnownBug_a_long_cut_may_move_to_another_member` shows what stays.
