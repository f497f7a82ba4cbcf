# A run that begins just before its promise, after a restart, names no switch

**Found by** `faults run short`, which failed as `switch_unnamed` in one of 12 runs.

Every node was killed and restarted. The first runs of one window began 5,964 ms after its close, and the result is promised at 6,000 ms. A run gets two thirds of the time that is left, which was 24 ms.
No switch had answered by then, and none had been silent for long enough to be at fault. So the result gave `deadline`, and did not name the switches that had lost the window.
A run that began 40 ms later would have counted as late, and got 2.4 s.

| option | outcome |
|---|---|
| Give every run a least time. | Not tried. A run that begins again after a pause must be degraded rather than late, and `LateStartTest` requires that. |
| Give it to a process that has been awake for less time than has passed since the close. | A paused process looks like that too, and four cases of `LateStartTest` failed. |
| Give it to a process that began after the close, if the run begins past the deadline (kept). | It gets 0.8 s from when the process has its share. If no more nodes have failed than the promises assume, a successor is due by then. |

**Test.** `StandbyTest.ARestartJustBeforeAResultIsPromisedLeavesItsRunTimeToHearTheSwitches`.
