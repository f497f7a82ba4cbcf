# `up` just after `down` found a live switch's port in use

**Found by** a full run of CI, once. The independent model tester `inputs` had left it as a lead.

**How it showed.** `test_a_restore_gives_each_interface_back_to_its_switch` failed with "Address already in use".

**Cause.** `down` and `restore` waited only for the nodes' locks. The kernel drops a killed process's locks first, and frees its sockets afterwards, among them the slow packet rings. A `bind` just after `down` shows that the port is still taken.

**Fix.** They wait until each process that they killed has ended.
The first fix, in which a switch tries its port for a second, stays for an `up` just after a `kill`, as no lock then names the process.

**Test.** `test_down_returns_only_once_the_switch_has_given_up_its_port`, which failed before.
