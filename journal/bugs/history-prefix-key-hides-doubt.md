# `history --key PREFIX` made lower bounds look exact

**Found by.** The independent model tester `clients` (`history_prefix_key_hides_doubt`).

**How it showed.** Two rows were lower bounds, and `affected` covered only the first.

**Cause.** The matching entries were joined into one, which kept the first one's keys.

**Fix.** History keeps each narrowest entry. `why` still joins them, under the key that was asked for.

**Test.** `PastRoutesTest.APrefixKeepsTheDoubtOfAllItsKeys`.
