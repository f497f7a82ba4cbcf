# Packets that the kernel dropped left a live window `exact`

**Found by.** The `inputs` tester, an independent model (`backlog_drops_unmarked`).

**How it showed.** Up to 54% of a burst was lost in the receive backlog.

**Cause.** Such drops count in `rx_dropped`, which the switch did not read.

**Fix.** It does now. That counter also has frames that the capture did see: those of a protocol that the kernel does not know, such as spanning tree on a trunk. Taking those for losses would degrade every window there, so they are counted in the ring and allowed for, unless `softnet_stat` shows that a backlog overflowed.

The first fix allowed only for frames with one tag. A new model tester (`live_link_always_degraded`) showed that QinQ, a bridge's port and an ingress filter make others count too, so those links were never exact.

What cannot be known: a driver's loss that only `rx_dropped` counts, and that is no larger than the number of such frames at the same moment. A driver that hides or delays its drops. And a packet's time is the moment at which it reaches the capture, so one that is held up at a window's edge counts once, in the next window.

**Since then** that allowance [hid real drops](other-protocols-hide-drops.md). [One rule](../vouching-for-a-live-link.md) has replaced it, and `softnet_stat` is no longer read.

**Test.** `LinkLossesOfAStack.OtherProtocolsAreNoLossAndHideNone`.
