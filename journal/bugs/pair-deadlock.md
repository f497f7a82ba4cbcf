# The two members that were left waited for each other

**Found by** the `operator` tester. One host was lost, and a member restarted while its partner was copying it.
Reading gave two more dead ends, and the `t-operator` tester showed the last.

| cause | fix |
|---|---|
| A member stopped only if its own log showed that a comparison could follow. One that is catching up has no such log. | A waiting guard's further log may show it too. |
| A disk that was wiped for a copy always made the pair wait for the third. | Its mark names the source's log, and any log at least that far will do. |
| A guard that was killed as it took a partner was left a sole voter, which waits for all three. | It records the partner first, and takes no other. |
| A full disk on the first of equal members held up a full restart. | Guards show whether they have room, and those that have go first. |

A full disk that is ahead of both others still holds them up: an acknowledged write may be on it and on a disk that has since gone bad.

**Tests.** `GuardRulesTest.AMemberThatIsCatchingUpStopsForItsWaitingPartner`, and in `RecoveryTest`: `ADiskThatWasWipedForACopyVouchesForALogAtLeastAsFar`,
`ASoleVoterThatWasTakingAPartnerNeedsThatOneAndTakesNoOther`, `AFullDiskHoldsUpTheOthersOnlyIfItIsAhead`.
