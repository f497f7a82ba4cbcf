# With two etcd hosts, one lost host took an acknowledged query

**Found by** reading, and then shown by an independent model tester (disks).

**Cause.** `init` dealt three members over any number of hosts, so the first of two was a quorum by itself.

**Fix.** `init` refuses two hosts. No placement on two survives the loss of either. One host stays allowed, as it plainly promises nothing. A cluster file that already has two goes on, and the changelog says what to do.
The tester's script cannot judge this, as it needs `init` to succeed.

**Test.** `test_two_etcd_hosts_are_refused_as_one_would_be_a_quorum`. `test_two_hosts_run_a_scenario_and_restart_a_dead_node` used that layout, and now has all members on its first host.
