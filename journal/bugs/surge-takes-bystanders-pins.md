# A surge on other addresses took a customer's pins

**Who found it.** The independent model tester `audit`.

**How it showed.** A SYN surge sent a customer no packet. Yet the customer's query was degraded for as long as it lasted, and lacked up to 13 of its 100 rows.

**Cause.** A preview's keys go to every table whose match covers the flooded one, whatever the view's scope. The switch put them at the head of the tap's wishes, cut the list at its quota, and only then found that they were out of scope.

**Fix.** The switch drops a preview's keys that are outside the tap's scope before they enter its list.

**Cost.** One lookup of a region for each sighted key. The stream node still sends those keys.

**Test.** `TapsTest.APreviewsKeysOutsideTheTapsScopeTakeNoPins`.
