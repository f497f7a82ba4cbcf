# The bound on a sampled distinct count

Where a query outputs only keys, large counts are decided from a sample. A secret hash, new each window
and the same at every switch, keeps a share p of the pairs. If a key has n pairs, then by the Chernoff bound
the number kept lands at or beyond k, on either side, with probability at most

    exp(−k ln(k / pn) − (n − k) ln((n − k) / (n − pn)))

The bounds on n are the furthest values at which that is still over n e⁻⁶⁹. A key far over its threshold
is proved so from a thinner sample within the one held. A window has no more pairs than packets. So over both
sides of every key, and all 32 rates, a bound fails with probability under 2⁴⁶ e⁻⁶⁹ < 10⁻¹⁶ for each
sampled count and each 2⁴⁰ packets, whatever the traffic, if the hash behaves as a
random function. A sampled count is never output as a value.

[Draws](draws.md) use the same bound at rates between those 32, so they are one more such count for the table that leads.
