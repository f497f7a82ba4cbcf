# A live switch was deaf after its interface left and came back

**Found by.** The `inputs` tester, an independent model (`link_returns_unheard`).

**How it showed.** Every later window was `exact` and empty.

**Cause.** The kernel unbinds the socket for good, and the switch compared only the interface's index.

**Fix.** It asks the socket whether it is still bound, and opens a new one if not.

**Test.** `LiveSource.FailsOnceItsInterfaceHasLeftEvenIfThatIsBack`.
