# An alert was `cleared` though a removed switch still carried its attack

**Found by** an independent model tester (`ledger`).

**How it showed.** The switch with most of an attack was removed, and the rest fell under the threshold a window later. The alert ended as `cleared`, where a drain gives `switch_drained`.

**Cause.** A removal was compared with the key's last window, and a drain with the alert's first. A unit test expected that outcome.

**Fix.** Both are compared with the first. A removal no longer counts once its switch is back.

**Tests.** `AlertRulesTest.AKeyThatWentWithARemovedSwitchIsNotCleared`, whose expectation for a removal during the attack was reversed, and `LongMembersTest.ASwitchCountsInEachOfItsTerms`.
