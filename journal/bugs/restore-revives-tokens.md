# A restore brought back revoked tokens (fixed)

**Found by** a review of [named tokens](../named-tokens.md). Back up, revoke a token, restore: the token worked again. If its name had been given a new secret since, the old secret worked in its place.
The manual only warned of it, though a switch's key stays revoked.

| option | outcome |
|---|---|
| `restore` copies the revocations from the store that it replaces. | That store is stopped, and often it is the thing that was lost. |
| `restore` revokes all named tokens. | Safe, but every customer and Prometheus would need a new one in the middle of an outage. |
| Each planner keeps the hashes of revoked secrets in a file, as nodes do for keys. | Chosen. It goes by the hash, as a name can be used again. |

A planner that finds such a token valid in the store refuses it, and revokes it again, so that planners without the file refuse it too. The file is written before `token revoke` returns.
A secret that was revoked can no longer be added under another name.

A model that read the code found that a file which could not be read counted as empty, and was then overwritten. It is now left alone and tried every second, as is a write that fails. Meanwhile the planner admits no named token, if its store has ever been restored. A missing file must count as empty, as every new planner has none. `ChangeLogTest.ARevokedTokenReturnsWithARestoreOnlyIfNoListOfThemIsLeft` shows both.

**Test.** `test_a_restore_brings_back_no_token_that_was_revoked_since_the_backup`.
