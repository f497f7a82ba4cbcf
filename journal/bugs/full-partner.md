# One full disk kept the store down after a restore

**Found by** the `t-operator` tester, an independent model (`full_partner`).

**It showed** as a restored member that offered its store to the full member for 64 s, again and again, though the third had room. A replaced host had the same effect.

**Cause.** The partner was the member with the least log. A full member has wiped itself, so it always had the least.

**Fix.** A member with room comes first.

**Test.** `RecoveryTest.ThePartnerIsOneThatHasRoom`.
