# The editor overwrote a newer version without a word, and a late change was moved

**Found by.** A review of the page and the API.

**How it showed.** One operator opened a query with Edit, another replaced it, and the first one's Add undid that. A change whose `window` had passed got 200, and began at a later window.

**Cause.** The page [asked](page-draft.md) only about names that it had not opened. The API had no way to say which version a change was made from. `window` was written for a scenario's changes, which must be made even if they are late.

**Fix.** A request may have `replaces`, a version for each name. It is checked against the plan that the new one is built on, and the commit already requires that plan to be the latest. So the check is atomic with no new condition in the store.
A request that cannot start at its `window` is refused in the same place, also if the window is only too near, or leaves `previous` no time. Only a scenario's changes may still start late.

| option | verdict |
|---|---|
| Check in the page alone | The query can change while the question is on show. The test does just that. |
| Refuse only the stale query, as admission does | The rest of the request was written for the old text too, and a drain has no verdict. |
| Answer 409 at once, and store nothing | A slower copy of the request, at another planner, could be made after the client had been told no. |
| **Refuse the whole request with 409, and store that in its receipt** | Chosen. A repeat gets the first answer, whichever it was. |

The page remembers the version that each query of its draft came from, and asks if it finds another, or none. Remove names the version on show.

**Tests.** `ConflictTest`, three tests of `EditorTest` in `web_test.py`, and `test_a_change_is_refused_if_its_version_or_its_window_has_passed` in `cli_test.py`.
