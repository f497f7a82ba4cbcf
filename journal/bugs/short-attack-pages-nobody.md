# The manual's route for Alertmanager missed short attacks

**Found by.** The independent model tester `services` (`short_attack_pages_nobody` and `ended_attack_pages`).

**How it showed.** An attack of 20 s notified nobody. One that ended while Alertmanager was away did page, though the manual said that it would not.

**Cause.** The route left `group_wait` at 30 s. The output retries the events that it held, which had only the `start`.

**Fix.** The route sets `group_wait` and `group_interval`, and the manual says that a page can come late.

**Test.** `test_the_manuals_route_pages_for_a_short_attack` gives a real Alertmanager the manual's route.
