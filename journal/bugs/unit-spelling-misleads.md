# `400 mbps` was said to lack a `|`

**Found by** the independent model tester `reports`.

**How it showed.** Five common spellings of units got an error that spoke of steps.

**Cause.** Only the exact names were known, so any other was a stray word.

**Fix.** A word that resembles a unit gets an error that lists the units. It is not accepted, as `MBps` means bytes.

**Test.** `Rates.AMisspeltUnitIsNamed`. It failed before the fix. The tester's script now passes, with and without its trigger.
