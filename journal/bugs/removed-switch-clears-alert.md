# Removing the switch that carries a flood clears its alert

**Found by** an independent model tester of the fixes.

**How it showed.** The alert ended as `cleared`.

**Cause.** Results do not name removed switches.

**Fix.** None has been tried.

**Test.** None yet.
