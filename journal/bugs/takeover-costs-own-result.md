# A takeover in a surge can cost the successor a light result of its own

**Found by** `simulate --first 30000 --seeds 250`, in seed 30005. It also fails at f17ce530, before [the rule for naming a switch](../naming-a-switch.md).

**How it shows.** Stream node 2 pauses 37 ms after a close in the surge, and shares are 357 tuples a second. Node 3's `standing_0` is then `throttled` at 2.4 s, and its `standing_2` takes 3.07 s. No row or bound is wrong.

**What is known.** Without the failure, both get their second round after 1.0 s, and `standing_0` is exact after 2.05 s. With it, they get that round after 2.04 s. Both need several times their reservations.

**Open.** The results that node 3 took over probably had that second, but this was not traced.

Mixed seed 2030069 may be of the same kind, and fails at f17ce530 too. With two of five stream nodes down, `standing_1` is throttled, though it takes 640 of its 672 reserved tuples. It was not traced.
