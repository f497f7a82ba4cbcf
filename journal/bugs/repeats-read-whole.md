# The index of repeats was read whole, again and again

**Found by** a model that read the code.

**How it showed.** No failure was seen. After an outage the index has several keys for each query, and every sweep, archived segment and page of history read them all in one request.

**Cause.** The index is sorted by last window, so no range holds just one query's entries.

**Fix.** Those readers and the look-up of one result now take 2,000 keys at a time, and keep only what they want. The janitor reads only the windows that were not settled at its last sweep. History reads the index only where 32 windows in a row have no key.

**Tests.** `ResultLog.AStretchIsFoundBehindManyOthersWithoutReadingThemAtOnce`.
