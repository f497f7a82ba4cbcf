# One deadline

**Problem.** A run's end depended on four figures and on when it began. Runs asked until 4 s, late ones until 5 s, later ones for 0.4 s, and one that began after 5.4 s counted as late and took 2.6 s more.
So [takeovers took 8 s](bugs/late-takeovers.md), and [a client had no time to change planners](bugs/no-time-to-change-planners.md).

**The rule.** The deadline is two windows, less 0.5 s for an election and 2 s for a client's failover: 3.5 s. Work that a failure has put off gets a third of the time left until two windows.
However often a result changes hands, the thirds add up to less than the whole. `Timing::DeadlineFor` is the only place that says so. The takeover from a live owner, the last offer to a peer and the wait for `earlier` derive from it.

| option | outcome |
|---|---|
| One round for a run that begins after the deadline | Not built. Most runs need up to four rounds, and the simulator and the fault test demand exact results after two nodes fail. |
| A deadline of 3.4 s | A node's share comes free every 1.08 s, so its fourth share, at 3.24 s, could not be used. Two tests of exactness failed. |
| 3.5 s, planning for the last tuples 0.2 s before it | A result that is taken over at 1.2 s lost its third share, and one test failed. |
| **3.5 s, and 0.1 s** | Both pass unchanged. |
| A plain third for the latest runs | A node that returned at 5.2 s beat its successor's exact result with a degraded one. Such a run now gets 0.4 s, or two thirds of what is left. |
| Abandoning a step that still computes at 4.3 s | A pause then cost a result all its rows, though it would have been on time. A result with nothing in it still waits until 5 s. |

**Cost.** A run that can finish has 3.5 s, not 4. One with slow steps stops asking when three more would pass 3.7 s, not 5 s. A result that is taken over after 2.25 s is not spread over peers.
