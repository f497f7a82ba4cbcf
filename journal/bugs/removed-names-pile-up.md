# Every plan named every query that had ever run

**Found by** a model that read the code.

**How it showed.** It showed only in a unit test. A script that makes up ten names a minute would add 14,000 entries a day to each plan.

**Cause.** The catalog remembers each name's last version, so that none is given out twice, and never forgot one.

**Fix.** Past 10,000 removed names, one entry stands for those with the lowest versions, and a name that is not remembered starts above it. Simply forgetting names would have let an old `replaces` match a new query.

**Cost.** From then on, a new name does not start at version 1.

**Tests.** `RevisionTest.RemovedNamesDoNotPileUpAndNoneGetsAVersionTwice`.
