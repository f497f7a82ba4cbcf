# A webhook that moves to the host of another that is replaced too loses its backlog

**Found by** an independent model tester of the fixes.

**How it showed.** The 25 events between the two webhooks' failures never reached the first, and `status` exited with 0.

**Cause.** By reading, `TakeOver` looks at other hosts only if no predecessor has its own.

**Fix.** A new output starts before all failing ones that were removed, at any host. It passes over one only if another went on from its latest write. Going by its position instead failed one seed.

**Test.** `UrlEditsTest`, with 100 seeds. It fails without the fix. The case was not run on real processes.
