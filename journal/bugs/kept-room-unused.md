# Queries were refused though room was kept for them

`kestrel-1000` on seed 853 refused three superspreaders, saying that even their coarsest forms did not fit. That was untrue: all 2,000 queries fitted at their coarsest, and every layout had kept that room.

A pass over coarse forms gives up on a table after 16 misses, and skips the other forms that need it. The three queries were at their last form when others' finer forms missed, so nothing was left for them to try.
The first guess was that the coarsest forms had run out of lookups, as the verdict named `tables_per_stage`. That was the other queries' obstacle.

Now a query that still waits after the last pass gets the form that room was kept for. The plan went from 1,713 whole, 284 coarse and 3 refused to 1,713, 287 and none.
Sweeps over small switches did not show the fault, so `chooser_test.cc` gives the search a switch that holds only the coarsest forms.

## Left open

Those sweeps found another fault. A request of 128 small queries is admitted whole with 9,000 or 10,000 bits a stage, but 25 are refused with 11,000. That is [now fixed](larger-switch-refuses.md).

When the queries of `kestrel-1000`, seed 853, were added in 50 requests, before queries could yield, 584 were whole, 577 coarse and 839 refused. As one request, none is refused. Release 0.6.0 was not measured so.

The first refusal there comes from the limit on demands. A late query counts with all the tuples that its whole form wants, so a few hundred fill the limit, and the next is refused though its coarsest form needs 627.
A band of that limit for coarsest forms should admit them. We did not add one, as each further late query still [costs the running ones](newcomers-take-slots.md) tuples.
`SeveralRequestsTest.KnownBugQueriesThatFitTogetherAlsoFitInSeveralRequests` shows a second cause: on a tiny switch, the first three queries keep all the 128 pins that each wants.

Letting only the very first request keep more than a sixteenth of its wants was tried, and did not make that test pass. Nor does [yielding](../admission-order.md), as a want of 128 pins is met in full even at a 64th.
