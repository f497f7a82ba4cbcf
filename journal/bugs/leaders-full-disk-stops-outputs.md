# The leader's full disk stopped outputs that had been away

**Found by** an independent model tester (connectors), with `leaders_full_disk_stops_outputs`. The same tester saw by reading that a disk which hangs in a read does the same.

**How it showed.** A webhook, Alertmanager and PostgreSQL were away for longer than the retention. They got nothing afterwards, not even new alerts, for as long as that planner led.

**Cause.** A planner whose disk fails copies no window that another disk has, and its archive then says for ever that it is catching up. A client moves to another planner, but an output cannot.
Nothing showed it, as each restart of the output began with a refresh, whose success ended the failure.

**Fix.** Outputs read through `archive::Borrower`. If the planner's own archive is unavailable, or has not answered in 2 s, it fetches the segment from a peer and reads it in memory. This also serves a leader that is still filling an empty disk.
A failure to read now lasts until a page has been read.
Giving up the lead was the other option. It would make the lead depend on the disks, and with three bad disks nobody would raise alerts.

**Cost.** The leader holds up to four segments that are partly read. While its disk hangs, each batch of 2 MB waits for 2 s.

**Tests.** The three `OutputHistoryTest`s.
