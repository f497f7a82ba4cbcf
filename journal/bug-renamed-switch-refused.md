# A renamed switch never joined

**Found by.** The `changes` tester, an independent model (`renamed_switch_refused`).

**How it showed.** It was refused because its old self had the address. So was a rename in one request.

**Cause.** The old self was found only by name, and a request's additions were judged before its removals.

**Fix, in part.** A refused change of nodes is tried again after the rest of its request, so one request can rename a switch.

A first fix let a switch that asks to join from another's address replace it. A new model tester (`copied_entry_evicts_live_switch`, `move_evicts_down_switch`) showed that a copied entry then removed a healthy switch, and results were `exact` without it. That is worse than a refusal, so it was undone. A right fix must show that the old self is gone and that the newcomer holds the address.

**Tests.** `MembershipTest.OneRequestRenamesASwitch` and `ASwitchThatClaimsAnothersAddressRemovesNobody`. Still open: `KnownBugASwitchThatIsRenamedInItsFileJoins`.
