# A renamed switch lost its core ports

**Found by** the independent model tester `deployment` (`rename_forgets_core_ports`).

**How it showed.** A switch was renamed in its entry, but not in `[core_ports]`. It counted transit packets too, so `exact` results went from 100 to 200.

**Cause.** The names in `[core_ports]`, `[sites]` and `[captures]` were checked only when a cluster was made.

**Fix.** Before a switch takes a seat, it looks at each of those tables that lacks it. It ends with an error if one names a switch that had its address, or one that neither the file nor the plans know.

The first thought was to refuse any name that the file does not list. But the manual lets a host's file leave out other switches' entries, so only the plans can tell those from mistakes.
In a local cluster, a member ignores unknown names, as a new switch's settings are written there before `node add` makes its entry.

**Test.** `Seat.ASwitchRefusesSettingsThatMayBeMeantForItUnderAnotherName`, and `KeysTest.test_a_switch_is_renamed_on_request_with_a_key_for_its_new_name` on real processes.
