# Interface numbers over 65,535 were merged

**Found by** the `t-clients` tester, an independent model (`large_ifindex_merged`).

**It showed** as one `exact` row with `in_port` 65535 for two interfaces.

**Cause.** The field has 16 bits, and the reader clamped the number, also before the search for copies.

**Fix.** The search sees the true number. The field counts as cut, so only queries that read it are degraded.

**What is left,** as the tester `r-inputs` showed: the planner knows that the field ends at 65,535, so `in_port == 70000` is never true, and `query check` says so.
The manual now defines the field in that way.

**Test.** `CutPackets.APortNumberThatIsTooLargeIsUnknown`, and `Warnings.KnownBugALargeInterfaceNumberIsNotRuledOut`.
