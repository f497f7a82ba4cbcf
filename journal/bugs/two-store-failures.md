# After two failures close together, the store waits

**Found by** reasoning, when the guards were written. Host C is lost for good, and B fails before C is removed. B returns, and A and B wait.

No rule can start them safely, given the promise that one disk may be old. They see the same in both of these histories:

1. Nothing was written after their logs end.
2. A was cut off, B and C acknowledged a write, and B came back with a copy of its disk from before that write.

Nothing on B shows the second, as any mark is copied with the disk. Starting would lose a write that C, which may only be cut off, still has.
That A never stopped does not help: it cannot know what the others did without it.

It is tempting to do better when B was removed first, so that A and C are the voters and A has every write. But if A could take B as a partner
without C, then C's log would not show it. A could later return with an old disk while B is away, and A and C would start as a pair
without those writes. So this would cost the rule that lets a pair restart alone, which is needed far more often.

Only an operator knows that a disk is not old. `--trust-disk` says so, and [now works in both orders](trust-disk-fails.md). If it is true, nothing is lost.

**Beside plain etcd.** I ran three members of etcd 3.4.23 with no guards, once for each history. A paused process stood in for a cut.

| history | plain etcd | with guards |
|---|---|---|
| C is lost, and B restarts at once. | Took a write after 0.2 s. | Waits. |
| One member is away for a minute, and returns as another goes. | Took a write after 4.4 s. | [Waits](zone-lost-link-by-link.md). |
| The second history above. | Took a write after 1.7 s, and had lost the acknowledged one. | Waits, and loses nothing. |

So the guards are less available than plain etcd in the first two. The first and the third look the same to A and B, so serving in one means losing the write in the other.

**Test.** `BadDiskTest.test_an_old_disk_forms_no_quorum_with_a_member_that_lags` stages the second history.
