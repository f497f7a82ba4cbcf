# A firewall's reset was taken for a guard that had ended

**Found by** CI: `test_a_firewall_that_refuses_is_not_taken_for_a_guard_that_ended` logged `member 2 is lost` about a second after the firewall went up.

**Cause.** A guard keeps open the connection of another's last answer, its line. It took that guard to have ended if calls were refused and the line was gone, unless three refusals had come while the line was still there.
That assumed that a firewall leaves an idle line alone. But just after an answer the line is not idle, as the answer has yet to be acknowledged. A firewall that goes up then resets it before the first refusal.
Both other guards must be fooled, and they are more often than by chance, as they start together and ask in step. A guard that had never heard the other had no line, and was fooled too.

**Fix.** Only evidence that a firewall cannot give counts: the line was closed in order, with a FIN. The kernel sends that for a process that ends, as a guard has nothing unread. The count of refusals is gone.

| option | why not |
|---|---|
| Count refusals from the moment of the last answer | A guard that is killed just after an answer would look like a firewall. |
| Acknowledge the answer at once | It only narrows the window. |
| Have a guard say goodbye | One that is killed cannot. |

**Cost.** If a guard ends after a cut of over 20 s has broken its line, its member is removed as a silent one is, within the minute.

**Tests.** `RefusingGuardTest` closes and resets the line. With ten copies at once on four cores, the test above failed in 2 of 100 runs before, and in none of 100 after.
