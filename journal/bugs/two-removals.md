# Two removals at once could leave one voter

**Found by** reading the guard. It was never reproduced.

**Cause.** etcd cannot make a removal conditional. The leader's guard could stall between its check and its call, while the lost member
returned and the third removed itself. Writes would then be acknowledged on one disk.

**Fix.** A guard first shows that it is stopped or removing. It then removes a voter only if each other voter's guard answers, serves and is
removing none. A stalled guard does not answer. A lock in the store would not do, as a full store refuses it.

**Cost.** A member that is still listed as a voter cannot rejoin while another guard is silent.

**Test.** `GuardRulesTest.NoTwoGuardsRemoveAVoterAtOnce`. It tests the rule; the stall is not staged.
