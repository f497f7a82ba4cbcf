# A restore just after a kill found a port in use

**Found by** CI, in `test_the_other_nodes_of_a_deployment_need_no_restart`. It kills all three members and restores one at once.

**How it showed.** `restore` exited with 1: etcd could not start alone, as a port on loopback was in use. The same test had failed once before on a busy host, with its output lost, and then passed 20 times beside load.

**Open.** It has not been traced, and we do not know whether the port was the member's peer port or the one that the restore had reserved. A killed member may give up its lock before its sockets.

`restore` now waits until the peer port is free. That covers the likelier cause, but no test shows it, so the bug stays listed.
