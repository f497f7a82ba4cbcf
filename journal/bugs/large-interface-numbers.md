# Interface numbers over 65,535 were merged

**Found by** the `t-clients` tester, an independent model (`large_ifindex_merged`).

**It showed** as one `exact` row with `in_port` 65535 for two interfaces.

**Cause.** The field had 16 bits, and the reader clamped the number, also before the search for copies.

**What failed.** The first fix took the field for cut, to degrade the queries that read it. But the planner knew that it ended at 65,535, so `in_port == 70000` was never true, and `exact`
(`large_port_exact`, by the tester `r-inputs`).

**Fix.** The field has 31 bits, as Linux's numbers do, and `[core_ports]` takes such numbers. A packet still fits one cache line: `ip.len` reads the bits of `net.len`, which it always equalled,
and `ip.frag_offset` takes its place. A larger number is refused as damage.

**Cost.** A key with `in_port` takes 15 more bits of a switch's registers. The revisions of plans and of the protocol rose, so an upgrade compiles the queries again.

**Tests.** `CutPackets.APortNumberMayBeAsLargeAsLinuxs` and `Warnings.ALargeInterfaceNumberIsNotRuledOut`.
