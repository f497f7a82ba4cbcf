# A failing webhook that got another host lost what waited

**Found by** reading, as a limit of [an earlier fix](mended-url-skips-events.md).

**How it showed.** The new URL started with the store's last hour, so it missed what had waited for longer.

**Cause.** A predecessor was found only by its scheme, host and port.

**Fix.** Failing that, a new output goes on from any of its kind that is no longer configured, and was failing in the last day. Without the day, a new Alertmanager would page for all alerts since a dead one was removed months ago. The predecessor is not used up, as nothing says which of two new URLs replaces it.

**Test.** `OutputCursorTest.SoDoesOneWithAnotherHostForADay`.
