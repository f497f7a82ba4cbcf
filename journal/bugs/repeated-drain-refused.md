# A repeated drain was refused once its switch had been removed

**Found by** the independent model tester `record` (`repeated_drain_refused`).

**How it showed.** The same request, with the same `id`, got 400 in place of its first answer.

**Cause.** Its names were checked against the members before its receipt was looked for.

**Fix.** They are checked after that, against the plan that the change builds on. Only a dry run, which has no receipt, is still checked as it arrives.

**Test.** `MembershipTest.ARepeatedDrainGetsItsFirstAnswerAfterTheSwitchHasLeft`.
