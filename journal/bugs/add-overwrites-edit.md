# `query add` and `apply` overwrote another operator's edit without a word

**Found by** the independent model tester that listed the known bugs.

**How it showed.** One operator raised a threshold. Another applied a folder with the old text, and was told only of a new version.

**Cause.** A file does not say which version it was copied from, and `--replaces` is optional.

**Fix.** The catalog records who last added each query. A request that would replace or prune another token's version is a conflict, unless `replaces` names that version or `overwrite` is set. The check is part of the change's transaction. A program that edits only its own queries, or sends a text that changes nothing, is not affected.

At a terminal, the commands make a dry run, ask, and send the versions shown as `replaces`. At first that could not name pruned queries, so a yes also removed what was added while the question stood, as another independent model tester showed. A second dry run narrowed that gap, and the refusal now closes it.

**What I tried first.** The first fix only warned programs, as each rule for refusing breaks something that the manual taught:

| rule | what it breaks |
|---|---|
| Refuse to replace another token's version. | A job that applies a folder, once somebody else has edited one of its queries. That is the very loss, so this rule was chosen after all. |
| Refuse a text that an earlier version had. | The undo from the log of changes. |
| Let `query show` put the version in a comment. | Adding a saved text again after a bad edit. |

**What cannot be fixed.** Under a shared token, one person's stale copy is the same bytes as the other's undo. Adding the user's and host's names would refuse a job that runs on changing hosts. Earlier releases recorded no authors, so a query is protected from its next edit on.

**Tests.** `ConflictTest.AnothersVersionIsOverwrittenOnlyOnPurpose` and the two after it, `TokensTest.test_an_edit_by_another_is_overwritten_only_with_consent` and `test_a_prune_removes_only_what_the_person_was_asked_about`.
