# A throttled query that joins `earlier` raised no alert at all

**Found by** an independent model tester (`ledger`).

**How it showed.** Four hosts were true rows for ten windows. Each result was `throttled`, had no rows and said `suspects_complete`, and there was no event of any kind.

**Cause.** Suspects are the answer on the part of the past that is certain. That part was empty, so the join was empty and counted as complete, and the alert without a key trusted the flag for every entry.

**Fix.** The flag excuses only entries whose reason is a missing switch or sampling. If a switch is missing as well, all entries name it and hide the other reason. The result then drops the flag and says `suspects_cut_short`, unless a hole in the past can only add rows, as on the right of an anti join.

**Cost.** A lost or throttled window keeps the alert without a key open for as long as `earlier` reads it and it leaves keys undecided.

**Tests.** `UnseenTest.SuspectsThatRestOnAThrottledPastStandInForNoKey`. No test yet fails without the part for a missing switch.
