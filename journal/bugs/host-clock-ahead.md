# A stream node with a fast clock committed future windows

**Found by** the `t-core` tester, an independent model (`host_clock_ahead`, `new_host_clock_ahead`, `host_clock_deletes_results`).

**It showed** as empty results that named every switch, up to ten minutes before their windows closed, so those windows never got a true answer. With a clock two hours ahead,
the janitor then deleted the true results as too old.

**Cause.** Three gaps in one vote.

- A switch on the same host answered first, confirmed the clock, and cleared the record of its leap. A majority of one could not unseat it.
- A tie trusted the clock. That came from [an earlier fix](half-clocks-stall.md), which traded a stall for this.
- A node that heard no switch ignored its peers' dissent, took them for silent, and so took over all queries.

**Fix.** One test, `NodeClock::IsOutvoted`. Any majority of two or more switches wins. A tie goes against a clock whose own leap explains the dissent, and the leap is
remembered until all prompt answers are in. Peers that reach the switches can vote against a clock, though still not for it.

**The same mistake elsewhere.** A planner too took a tie, or one agreeing switch of five, for proof; it now needs most of those that it asked, or else checks against the results.
And the janitor counted the retention back from the latest result alone; it now takes the earlier of that and its own clock.

**What cannot be known.** With two stream nodes and two halves of the switches, each pair on its own time from the start, no clock is outnumbered.

**Tests.** `Recovery.ASwitchOnItsHostDoesNotVouchForAStreamNodesClock` and `ANewNodeThatHearsNoSwitchBelievesItsPeersClocks`,
`SchedulerTest.OneSwitchThatSharesItsErrorDoesNotVouchForAClock`, and `JanitorTest.ResultsThatAreDatedFarAheadDeleteNothing`.

**Since replaced.** The votes are gone: see [one time for the cluster](../cluster-time.md). Tests of the votes themselves went with them.
