# The hash of a stored plan's layout missed some changes

**Found by.** A model that listed the design's assumptions (K28).

**How it showed.** It had not yet. A release that swapped two like fields, or renumbered an enum, would have misread older plans and messages in silence, unless someone raised a revision.

**Cause.** The hash covered only types.

**Fix.** It also covers the names of fields, and those of an enum's first 64 values. They come from `__PRETTY_FUNCTION__`, as this Boost cannot name fields. GCC 12 and Clang 14 give the same names.
A class that lists its own members (`Bound`) still shows only their types.

**Cost.** The hashes of plans and of the protocol changed, so an upgrade rebuilds the plans from their catalogs. So will one that only renames a field.

**Tests.** `Wire.TheLayoutShowsTwoLikeFieldsSwapped`, `TheLayoutShowsARenumberedEnum`, and `TheLayoutDependsOnNoCompiler`, which replaces the test that the layout has no names.
