# A switch whose site was to change later went missing at once

**Found by.** The model that fixed [scheduled drains](scheduled-drain-blocks.md), from the code, and then on real processes.

**How it showed.** After `add_nodes` with a new site and a `window` 16 ahead, all 15 windows before it were `switch_missing`.

**Cause.** The switch took its new id as soon as a plan listed it.

**Fix.** It keeps the old id until the change is three windows away, as near as one that is not scheduled. Results name it as missing in those three, since a process has one id at a time.

**Test.** `Seat.ASwitchThatIsToChangeItsSiteKeepsItsIdUntilThen`.
