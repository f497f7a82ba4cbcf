# After an upgrade, small mirrors overflow

**Who found it.** An independent model tester. We repeated it once.

**How it showed.** An untrained cluster of the last release had 92 whole queries. Two that were exact in nine windows of nine overflowed in all nine after the upgrade.

**Likely cause.** `query explain` shows that both mirror packets, with quotas as low as 32 spills, so they depend on lent ones. The rest is from reading the code.
`LimitMirrors` [now](mirror-takes-spills.md) leaves the counts four times the spills that they want, which on a small network is a guess of every packet. It then cuts all mirrors in one proportion, and their usual spills too.

**What we tried.** Each had about 840 spills from its pool before the upgrade, and none after it. So the needs of all mirrors seem to pass their quarter of the spills already.
We cut the largest mirrors first, and exempted those that `ResumePlan` had marked. The case passed once and then failed, again with no pools. By reading, this upgrade keeps the stored plan and never calls `ResumePlan`.

**Fix.** The largest mirrors are cut first, and each may have as many spills as an average table. In both reruns, the two queries then had pools of over 1,000 spills, and the case passed.

**Tests.** `LimitMirrors.GuessedPeaksLeaveASmallMirrorItsUsualSpills` and `LimitMirrors.NeedsOverAQuarterOfTheSpillsLeaveASmallMirrorItsPool`.
