# Reordering the etcd entries founded an empty store

**Found by** the independent model tester `deployment` (`reordered_etcd_founds_new_store`).

**How it showed.** The first etcd entry of the cluster file was moved to the end, and the hosts were restarted. The cluster came up without its queries, and `status` exited with 0.

**Cause.** A member's folder is named by its place in the file. Each guard made a new folder beside its real one, and three empty disks found a store.

**Fix.** A log names its own member's peer address. Before a guard creates anything, it reads the log in its folder and those in this cluster's folders beside it.
It ends with an error if its own belongs to another entry, or if a neighbour is further and belongs to no other entry. The error says how to rename the folder.

We thought of finding the folder by the address. But locks, logs, `restore --id` and the manual all go by the number, and a rename that is cut short on a host with several members would be a new way to lose a disk.

**Test.** `ThreeMembersTest.test_members_whose_entries_were_reordered_found_no_new_store`, which also follows the error's advice.
