# `query add` and `apply` overwrote another operator's edit without a word

**Found by** the independent model tester that listed the known bugs.

**How it showed.** One operator raised a threshold. Another applied a folder with the old text, and was told only of a new version.

**Cause.** A file does not say which version it was copied from, and `--replaces` is optional.

**Fix.** The catalog records who last added each query. An answer lists the versions by others that it replaced or pruned without `replaces`. At a terminal, the commands first make a dry run, ask, check with a second dry run that nothing has changed meanwhile, and then send the versions shown as `replaces`. Elsewhere they print a warning. The web page already asked.

**What is left.** A program's change is still made. Each rule that I tried for refusing it breaks something that the manual teaches:

| rule | what it breaks |
|---|---|
| Refuse to replace another token's version. | A job that applies a folder, as soon as anybody else has made an edit. |
| Refuse a text that an earlier version had. | The undo from the log of changes. |
| Let `query show` put the version in a comment. | Adding a saved text again after a bad edit. |

People who share a token cannot be told apart. An edit that lands between the dry run and the change gets only the warning. The overwritten text and its tables stay in the log of changes.

**Test.** `TokensTest.test_an_edit_by_another_is_overwritten_only_with_consent_or_a_warning`.
