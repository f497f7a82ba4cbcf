# The hash of a stored plan misses a change of meaning (open)

**Found by.** A model that read the code.

**How it showed.** It has not shown. A future release could misread stored plans if it swapped two like fields or renumbered an enum, and did not raise `kPlanRevision`.

**Cause.** The hash covers only types.

**Fix.** None yet.

**Test.** `Wire.KnownBugTheLayoutShowsTwoLikeFieldsSwapped`.
