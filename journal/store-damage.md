# Checksums on the store's records, and audits of its copies

**The problem.** etcd checks its log, but not its file of keys. A guard makes a restarted member copy the leader's file, so [one flipped bit reached all three members](bugs/damaged-disk-spreads.md) in a rolling restart. Most records had no checksum, so a node could also believe a damaged one.

## What stands

- **`EtcdStore` appends a CRC-32 of key and value to every value,** from protocol level 4 on, and removes it when it reads. A failing one sends the call, or the watch, to another member. A mark and the CRC must both be there or both be absent, so no single flip makes a record look like an old one without a checksum.
- **An audit pages through one member's copy** at a fixed revision, and compares it with a second member's. Where all checksums hold it fetches only that member's keys. A record is wrong if its checksum fails or two disks agree on another one. A stopped member's own file is the third disk: etcd stores a record in the bytes in which it sends it, so a search of the file suffices.
- **Three callers use it.** A serving guard audits itself slowly, tells `status`, and starts its member over once the others are up. A rejoining guard audits the leader before it wipes anything, and hands the lead to the other member if need be. `backup` audits the member that it copies.

## What was dropped, and wrong guesses

- **`HashKV`,** which the earlier entry proposed. By our reading of etcd 3.4 it holds a lock that writes need for as long as it reads the whole file, and two hashes compare only at the same compaction, which here moves every few seconds. It would not say which record is wrong, nor which of two copies. It was not built.
- **Putting the sound value again.** That gives the record a new revision, so watchers would get a result twice.
- **A checksum on every value, with nothing else to do.** Commits compare a cursor's stored bytes, and after an upgrade some have a checksum and some do not. etcd has no "or" in conditions, and a pair of range conditions would pass the limit on operations that old guards set. So a node remembers the form in which it last saw each cursor.
- **Leaving out the epoch,** as guards write it and do not know the level. A node that read a flipped epoch would make all its writes conditional on it, and only the damaged member would take and acknowledge them. The epoch is opaque to every release, so it now simply contains its checksum.
- **Comparing at the member's latest revision alone.** Once a condition has gone the other way on a damaged copy, its revisions drift from the others', and soon none is common. The audit takes that for damage too.
- **Trusting the level to stop an old planner.** It learns the level from a plan, and cannot read one with a checksum. A planner of 0.8.0 that we started on an upgraded store ran on, and logged every result as damaged. Planners now write the record of the cluster's start again once the level has risen, and that release exits on reading it.
- **Pages of a fixed range.** etcd walks all keys of a range to count them, so 200,000 keys in pages of 32 would walk 600 million. The pager narrows the range to the last page's common prefix, and its test holds that under 30 times the keys.

## Costs

- Each record has 15 more bytes.
- A member rejoins later, by the time that it takes to read the store once more. Two members serve meanwhile. With a store of 250 MB on one busy host, a member rejoined in 7 s, and a guard's memory peaked at 1 GB, probably from pages of large records. Nothing larger was measured.
- Each guard reads up to 1 MB a second from its own member, and 100 kB from another.
