# A restarted switch read no interface while one was gone

**Found by** an independent model tester (oncall).

**How it showed.** It exited at every start, and a flood on its healthy interface raised nothing.

**Cause.** Every start demanded all interfaces, to catch typing errors.

**Fix.** A switch whose folder shows that it has served starts with those that are there. A first start and `node restart` still refuse.

**Cost.** A typing error in an old switch's entry degrades results, with its cause in `status`, instead of stopping the switch.

**Test.** `LiveTest.test_a_switch_that_restarts_without_one_interface_reads_the_other_and_says_why`.
