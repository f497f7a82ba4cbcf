# Two switches of one host counted the same frames

**Found by** an independent model tester of the fixes (`two_switches_read_bridge_and_port`).

**How it showed.** With one switch on a bridge and another on its port, 100 packets were an `exact` 200.

**Cause.** Only one switch's own interfaces were compared. A first fix compared all names in the cluster file. It was undone, as the file keeps removed switches.

**Fix.** `node add`, and each switch as it starts, compare its links with those of the host's other members, by what the kernel says lies below them. At first only the younger of two members stayed out, so that one would go on. A new independent model tester then gave the older one the link of a younger that was running, and restarted it. Now each refuses. Core ports are left out of the comparison, and so is a tunnel that only may lie on the other link.

**Test.** `LiveTest.test_two_switches_never_read_the_same_frames`. It replaces an expected failure which asked that the file be refused, the mistake of the first fix.

**A restore showed it too,** to an independent model tester of the operator's tools. It brought back a switch whose link another had taken since. The refusal then came only as the switches started, and a small cluster had no results until its file was edited. `restore` kept today's entry of a switch unless its whole list of interfaces was another's. It now takes the backup's entry, with its core ports, if any interface, capture or address has passed to or from another switch. That also mends the reverse, where an interface that was split off to a new switch was read by nobody. The test is `LiveTest.test_a_restore_gives_each_interface_back_to_its_switch`.
