# No history on a large disk with under 8.6 GB free

**How it showed.** CI failed 15 tests on a disk that other checkouts had filled. Most waited 90 s and said only "the condition never held".
One showed `Planner 1 cannot archive: the disk … is full, but for up to 8589 MB that are left to the store`. A laptop does the same: it keeps no history, and `status` fails.

**The cause.** An archive left the store's whole quota free, 8 GiB by default. Where so much was not free to begin with, it wrote nothing, though its first megabyte could make no difference to the store.

| option | why not |
|---|---|
| A smaller quota for local clusters | The quota also bounds results and the rows of `earlier`, so a local cluster would do less. Existing clusters have theirs written in their file. |
| A smaller reserve for local clusters | A local cluster on a live interface needs its store as much as any, and a deployment with 8 GB free would still keep nothing. |
| Leaving what the store's file takes now | A planner does not know where the member's folder is, and the store grows fastest just when the archive is in trouble. |
| **Leaving the quota, or nine times the archive's own size if that is less** | Chosen. |

An archive of 955 MB or more leaves exactly what it left before. A smaller one takes at most a tenth of the room, and never the last 384 MiB, which a member needs to start.
With 3 GB free, one archive can grow to 300 MB, and each of a local cluster's three to 250 MB. The files are listed for their sizes only while the disk is short of the quota.

**The test.** `history_test.py` runs a cluster on a sparse 100 GB image with 3 GB free. It requires whole history and a clean `status`, and then an alarm from the one planner whose archive passes its tenth.
