# One limit of 0 in a table muted every customer's suspected alerts

**Found by.** The independent model tester `language` (`zero_limit_mutes_suspects`).

**How it showed.** A victim at twenty times its limit was a suspect, but raised no alert.

**Cause.** Whether rows need a threshold was decided once for the query, and so by the table's lowest row.

**Fix.** A query with a table is judged for the key of each suspect. If only some have a threshold, only those are listed.

**Test.** `PastTest.ALimitOfZeroMutesOnlyItsOwnKeys`.
