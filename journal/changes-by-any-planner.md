# Any planner takes changes

**Problem.** A change must be acknowledged within a second, once, also while a planner is dying.

**Options.** Forwarding to a leader makes each change wait out a takeover, about 5 s. With
compare-and-swap at every planner, a client loses only its own timeout, but rivals can waste work.
Only the second was built. Clients try the planners in one order, so races are rare, and requests
that wait together share a plan: 100 sent to three planners at once make three plans at most in the
unit test.

The answer is stored under the request's id in the publishing transaction. It is stored even when
nothing changed: otherwise a delayed copy of a removal that found nothing could remove a query that
was added since.

A full re-plan can take 30 s, while changes come every 3 s, so it would lose every race. The new
layout is therefore rebased: the changes made meanwhile are admitted onto it again, and it is dropped
if any query would come out coarser.

Planners now also take turns; see [changes-that-do-not-wait.md](changes-that-do-not-wait.md).

**Measured.** `bench/query_add.py`, 200 adds with 500 queries running, 20 switches, 8 stream nodes
and three etcd members on one busy machine: p50 0.116 s, p99 0.176 s.

**Wrong guess.** Checking the planner's clock against recent results, within 20 windows, was thought
enough. The simulator showed that it was not, and planners now ask five switches for the time first.
