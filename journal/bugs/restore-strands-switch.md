# A restore strands a switch that joined or moved after the backup

**Found by.** The `t-operator` tester, an independent model.

**How it showed.** The switch stayed up through the restore and never joined again. Results were `exact` without its packets, or `switch_missing` for good if it had moved.

**Cause.** It dialed under an id that the restored plans do not have. Planners refused that id, so it never got the plans that would have shown it.

**Fix.** A planner takes a node that it does not list as an observer, which may only ask for the plans or to join. The connection becomes the node's own once it is listed. Results still lack the switch for the window or two that joining takes, as it is no member in them.

**Test.** `TransportTest.ASwitchThatIsNotListedMayOnlyAskAPlannerForThePlans`, and `test_a_switch_that_joined_after_a_backup_joins_again_after_the_restore` in `membership_test.py`.
