# ERSPAN that came straight to a port hid a flood behind `exact`

**It showed** as `exact` results with no rows during a SYN flood. The switch's log had a warning after ten seconds.

**Cause.** Queries saw only the outer GRE packets, and the survey that noticed them could not degrade a result.

**Fix.** The setting `tunnel` unwraps the mirror, and without it such windows are degraded. [The design](../tunnelled-mirrors.md) has the options. The survey's sampled warning is gone, with its guesses at GTP and IP in IP, which carry no mirrors.
