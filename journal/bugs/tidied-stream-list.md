# After an entry was deleted from the file, a stream node ran as its neighbour's twin

**Found by** an independent model tester of the operator's tools (`tidied_stream_list`).

**How it showed.** Three hosts had a stream node each, on one port. With the first entry deleted, the unit `stream --id 1` took the next host's entry. Stream 1 was gone, and `status` showed it as up.

**Cause.** A node listens on every interface, and never asked whether its entry named this host.

**Fix.** If it does not, and the plans give that id an address that does, it takes that. Behind NAT neither does, and the file holds; such a node now waits for the store before it listens. Where one host has several units, they still follow the file's order, and `status` shows the one that is missing.

**Test.** `test_a_stream_node_whose_place_in_the_file_is_another_hosts_keeps_its_address`.

**Its reviewer found another way in** (`reseated_twin`): neither the file's entry nor the plans' id was this host's, which was taken for NAT. If another entry is this host's, the node takes that, and refuses if there are several. Only the script shows this. `status` still believes any stream node that answers at an address.
