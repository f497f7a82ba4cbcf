# A late `token revoke` revoked the token that had taken the name

**Found by** the independent model tester `clients`.

**How it showed.** A paused planner carried out the abandoned request after a rotation.

**Cause.** The request had only the name.

**Fix.** Tokens have an `id`. The command reads it first and sends it along, and another token's gives 409.

**Test.** `TokensTest.test_a_late_revocation_spares_the_token_that_took_the_name`. It failed before the fix.

**Missed at first.** Another model tester showed that a name which no token had was still posted, without an id. The command now stops before that.
