# A failing webhook that got another host lost what waited

**Found by** reading, as a limit of [an earlier fix](mended-url-skips-events.md).

**How it showed.** The new URL started with the store's last hour, so it missed what had waited for longer.

**Cause.** A predecessor was found only by its scheme, host and port.

**Fix.** Failing that, a new output goes on from any failing one of its kind that is no longer configured. The predecessor is not used up, as nothing says which of two new URLs replaces it.

I first allowed that for a day after its last failure, and for ever at the same host. An independent model tester then gave an unrelated webhook all alerts since an old one had failed (`new_webhook_gets_old_history`). The leader now forgets a removed output's failure after an hour.

**Test.** `OutputCursorTest.SoDoesOneWithAnotherHostButNoneThatComesAnHourLater`.
