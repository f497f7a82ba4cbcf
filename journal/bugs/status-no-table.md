# `status` printed no table while `--trust-disk` brought the store back

**Found by** two independent model testers (`status_no_table`).

**How it showed.** In 7 of 24 rounds, one call said only that the store had been replaced.

**Cause.** The store's epoch changed between two of its reads, which stops a client.

**Fix.** It starts over, as often as that happens. Once was not enough, probably because each of the two members writes an epoch.

**Test.** None but the script, as it is a race with a real store.
