# A restore just after a kill found a port in use

**Found by** CI, in `test_the_other_nodes_of_a_deployment_need_no_restart`. It kills all three members and restores one at once.

**How it showed.** `restore` exited with 1: etcd could not start alone, as a port on loopback was in use. The same test had failed once before on a busy host, with its output lost, and then passed 20 times beside load.

**Cause.** `restore` takes a free lock to mean that etcd has ended. Linux frees a dying process's lock as it closes the file, and its sockets only afterwards. A small program that held both was killed 300 times on a busy host: the port was still taken after the lock was free in 271 of them, for up to 6 ms.
The test kills the guard, and etcd dies only after that, so a restore can begin just then. The failed run's own log did not name the port, so this is the likely cause and not a traced one.

**Fix.** `restore` waits until the peer port is free. `ARestoreWaitsForThePortOfAMemberThatIsStillDying` holds that port for two seconds.
