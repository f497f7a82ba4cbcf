# `silent_port` raised no alert for a pulled cable

**Found by.** The independent model tester `use` (`silent_port_misses_dead_link`).

**How it showed.** The port was only a suspect, and no webhook heard of it.

**Cause.** A dead link makes its switch missing, and a suspect needed a threshold to raise an alert.

**Fix.** A suspect whose `switch` is missing, and whose values are all 0, raises a suspected alert. A row whose `switch` is drained raises none, as it says nothing of the port.

**Test.** `AlertRulesTest.ASilentPortIsSuspectedAtAMissingSwitchAndIsNoAlertAtADrainedOne`.
