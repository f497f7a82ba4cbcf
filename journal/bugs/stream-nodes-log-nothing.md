# Stream nodes logged nothing of faults

**Found by** a run with faults on 64 stream nodes, after which all their logs were empty.

**Cause.** Takeovers, cuts and named switches had no line above the level `debug`.

**Fix.** `FaultLog` writes a line with the cause when a node takes over from another, commits a result that newly names a switch, finds that switch back, loses or regains the store or the switches, or has stood still. Each topic has 12 lines a minute.

**What failed.** Logging a result when it was computed named a healthy switch. The result had lost the race, and the switch had already dropped its window.

**Tests.** `FaultLogTest`.
