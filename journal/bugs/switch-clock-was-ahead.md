# A switch whose clock had been seconds ahead was named for four more windows

**Found by** the fault test: `faults run full --members --clocks --seed 711` on 03d0355, as `needlessly_degraded`.

**How it showed.** Five results of one window named `switch-13`, which had no fault then. The record was lost.

**Cause.** That seed's first fault puts this switch's clock 7 s ahead, and then back. After a step back, a switch gives up every window
up to the one that its wrong clock had reached. It went back to count them only if they were more than three. So it stayed
missing for up to 12 s with a right clock, and for one window more in queries that use `previous`. The scenario has five of those.
The test excuses three windows, so it fails only if the step comes 2 to 2.6 s into a window.

**Fix.** It goes back whenever it would otherwise lose more than the next window. As before, it never counts a window again that a stream node has read.

**Wrong guesses.** A plan that came late, a payload table dropped for memory, and the switch's removal. That three of the
queries read payloads meant nothing: they are the ones that look back. Running the seed again showed whom its first fault strikes.

**Tests.** `RunningSwitchTest.CountsAgainSoonAfterAClockSecondsAheadIsPutRight` and `LiveSwitchTest.ForgetsWhatItCountedBeforeAFastClockWasPutRight`.
On real processes, with the fault test's cluster and that fault alone, put right 2.2 s into a window:

| results that name the switch, by window from the step | 0 | 1 | 2 | 3 | 4 |
|---|---|---|---|---|---|
| before | 103 | 103 | 103 | 103 | **5** |
| after | 103 | 5 | 0 | 0 | 0 |

**Cost.** The switch reopens its interfaces or its capture after such a step.
