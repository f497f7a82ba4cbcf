# A renamed switch never joined

**Found by.** The `changes` tester, an independent model (`renamed_switch_refused`).

**How it showed.** It was refused because its old self had the address. So was a rename in one request.

**Cause.** The old self was found only by name, and a request's additions were judged before its removals.

**Fix for one request.** A refused change of nodes is tried again after the rest of its request, so one request can rename a switch.

A first fix let a switch that asks to join from another's address replace it. A new model tester (`copied_entry_evicts_live_switch`, `move_evicts_down_switch`) showed that a copied entry then removed a healthy switch, and results were `exact` without it. That is worse than a refusal, so it was undone.

**Fix.** The newcomer names the switch that it replaces, and only if its file lacks that name and a member has called it under that switch's id.
That call proves that the address leads to this process, so the old self is not there. Listening proves nothing, as a host name is bound on every interface of any host.
The planner accepts it only from a name that is no member yet, so a move evicts nobody. The site and the drain carry over. A refusal now names the holder, and says what to do.

**Limit.** A new switch that takes the host and port of one that is down, with a file that lacks that one, is a rename by every sign, and is treated as one.

**Tests.** `MembershipTest.OneRequestRenamesASwitch` and `ASwitchThatClaimsAnothersAddressRemovesNobody`. `ASwitchThatIsRenamedInItsFileJoinsWithItsSiteAndDrain`, `OnlyANewNameAtTheSameAddressReplacesASwitch` and `ASwitchReplacesAnotherOnlyIfItIsFoundAtThatAddress`.

**Since then** the planners [check who answers at the address](same-name-evicts-switch.md) themselves, and no longer take the switch's word.
