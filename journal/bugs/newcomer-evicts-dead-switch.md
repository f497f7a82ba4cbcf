# A new switch at a dead one's address removed it

**Found by** reasoning, as the limit of [an earlier fix](renamed-switch-refused.md). The independent model tester `deployment` showed it (`newcomer_evicts_dead_switch`).

**How it showed.** A switch was down, and another was started at its host and port. Results were then `exact` without the first.

**Cause.** That is a rename by every sign, and was taken for one.

**Fix.** Only a request renames a switch, as only a request moves one: `node add switch NEW ADDRESS --replaces OLD`. The newcomer's log gives that command.
A setting in the host's file would have saved the command, but one switch's key could then still remove another switch. The planners' call to check a renamed switch's address is gone.

**Tests.** `MembershipTest.NoSwitchReplacesAnotherByItself` and `KeysTest.test_a_switch_is_renamed_on_request_with_a_key_for_its_new_name`. The other tests of renames now make the request, and expect the same.
