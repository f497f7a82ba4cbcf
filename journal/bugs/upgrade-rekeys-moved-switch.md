# An upgrade gave a moved switch a new key, and `previous` read 0

**Found by** an independent model tester (tester32), who wrote the script to break [the fix for moved switches](moved-switch-is-two-keys.md).

**How it showed.** A switch had moved under 1f5320cc, and `node restart` upgraded it. In the next result of a short and of a long query, `previous` read 0 at that switch, and both said `exact`.

**Cause.** The old process answers for the windows before the handover, and its keys hold the switch's last id. The new one writes the first. I had thought that the new process would answer for the previous window too.

**Fix.** Until all nodes are upgraded, such a switch refuses the handover, and says that it needs a plain restart. That cost three short results and two long ones their exactness in the script's run, and none was wrong.
To change the value when the level rises would only move the bug to that window.

**Test.** `Seat.OnlyAMovedSwitchInAnUpgradeNeedsAPlainRestart` covers the rule, and needs the new function, so it was not seen to fail. The tester's script failed before and passes now, as do its control and a copy that goes on to the plain restart.

## Still open

By reading, the way back has the same bug, as the earlier release does not refuse the handover.
