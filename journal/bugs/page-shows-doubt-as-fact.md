# The page showed doubtful figures as true ones

**Found by** the independent model tester `page`.

**How it showed.** A suspect's values, and the length of an alert that was cut short, had no mark.

**Cause.** Any `end` was taken for the end of the attack.

**Fix.** Only `cleared` gives a plain length. A suspect's values are marked "seen", as they need not be lower bounds.

**Test.** `DoubtTest.test_a_doubtful_figure_is_marked`. It failed before the fix.
