# A stream node took a tenth more than its share after a cut

**Found by** repeating the wall-clock tests. `test_promises_hold` failed in one of four runs, while builds overloaded the machine.

**How it showed.** A stream node had been cut off for 6.6 s in a surge. Within 3 s of the repair, it took in 2,197 tuples in one second, where its share is 2,000. No result was wrong or late.

**Cause.** TCP holds what the switches had sent as the cut began. On loopback it sent that again 1.7, 3.3 and 6.7 s after a loss, and the test's seed always draws a cut of 6.57 s.
So the old connections deliver 0.1 s after the repair, before new ones have replaced them. The simulator's partitions lose messages, so it could not show this.

In the stream node's rig, with links that hold their answers, 18 of 72 cuts went over the share, by up to 14%. They had two causes:

- A pull is forgotten after 5.2 s. Its answer was then taken for a faulty switch's claim, which counts in the intake but holds back only one tuple. So the node granted its whole share on top. This gave the largest excess, and fits the failure.
- Links return one after another. The first answer made the node grant its whole share, and the other links' held answers came on top. I had guessed only at this one.

That the failed run took the first path is inferred, as its record was not kept.

**Fix.** `LapsedCredit` keeps, for each switch, the credit that lapsed unanswered, and a late answer holds back as much as that covers. When a node that most switches have left unanswered hears one again,
it keeps that credit back for a grant's life, or until the switch answers a later pull. All 72 cuts now stay within the share.

| option | why not |
|---|---|
| Keep lapsed credit back until the switch answers | A dead switch would take from the budget for good. |
| Give up a stalled connection after a few seconds, unread | A slow link with a deep queue looks the same, and shorter cuts would remain. |

## Still open

By reading, a node that goes on at its full share while a few of its links are cut can still get their held answers on top, and so can one whose helpers' findings were held.
