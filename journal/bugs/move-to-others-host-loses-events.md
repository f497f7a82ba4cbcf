# A webhook that moves to the host of another that is replaced too loses its backlog (open)

**Found by** an independent model tester of the fixes.

**How it showed.** The 25 events between the two webhooks' failures never reached the first, and `status` exited with 0.

**Cause.** By reading, `TakeOver` looks at other hosts only if no predecessor has its own.

**Fix.** None was tried yet.

**Test.** None yet.
