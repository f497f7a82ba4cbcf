# After an upgrade, small mirrors overflow (open)

**Who found it.** An independent model tester. We repeated it once.

**How it showed.** An untrained cluster of the last release had 92 whole queries. Two that were exact in nine windows of nine overflowed in all nine after the upgrade.

**Likely cause.** `query explain` shows that both mirror packets, with quotas as low as 32 spills, so they depend on lent ones. The rest is from reading the code.
`LimitMirrors` [now](mirror-takes-spills.md) leaves the counts four times the spills that they want, which on a small network is a guess of every packet. It then cuts all mirrors in one proportion, and their usual spills too.

**Fix.** None has been tried. One would cut the mirrors' headroom before their usual spills, and the largest mirrors first.

**Test.** `LimitMirrors.KnownBugGuessedPeaksLeaveASmallMirrorItsUsualSpills` shows that cut, but not the upgrade.
