# Review of the archive and of bundles

A model that wrote neither read them against [the manual](../../docs/operations/history.md), and wrote a test for each doubt. Each test below failed before its fix.

## A planner that had never run expired all history

Fixed. History is kept for the second shortest `keep` among the planners, and one that has never run counts as keeping for ever.
So with one planner up and the others never started, the agreed time was the largest integer. Rounding it up to windows overflowed, and the negative count expired all but the newest segment.
Going from one planner to three deleted the whole archive, if the old one restarted first. So did a cluster whose other planners came late, without any alarm of a gap.

The rounding no longer adds. **Test:** `PlannersThatHaveNeverRunExpireNothing`. Every older test started all its planners at once.

## One damaged file stopped a new disk from catching up

Fixed. A planner copies the newest window that it lacks. If the only live holder's file was damaged, the copy failed its checksum, but the holder did not learn of that and went on claiming it.
So nothing older was copied until the background check drew that file, which takes nine days on average for 90 days of history. Meanwhile all older history had one copy.

A holder now checks a file when a peer asks for its start. That alone was not enough: a dead planner still claimed the window, and was tried for 6 s before each older segment, or 43 hours in all.
Windows whose holders have failed are now passed over until the rest is copied. **Test:** `ADamagedLastCopyHoldsUpNoOtherWindowsCopying`.

## A gap hid the results that it took from before it

Fixed. A bundle is stored under its last window. If that was lost, `history` gave no results for its earlier windows, named no loss, and ended with status 0.
The windows just before a gap in which the query has no result now count as lost, as far back as a bundle can reach. For a query that did not run then, that names up to 99 windows too many.
**Test:** `AGapIsNamedForTheEarlierWindowsOfABundleThatItTook`.

## `set-time --discard` deleted the earlier windows of a bundle

Fixed. The command promises to keep earlier results. It treated a bundle with windows on both sides of the present as a stretch, which goes whole.
Up to 99 delivered results of each query were then replaced by blank ones. That needs a cluster that has run ahead for longer than its error, and a backlog at just those windows.

The repair now stores the earlier windows again, under the last of them. That record has a new revision, so the alerter would judge it twice. Its cursor therefore moves past it.
**Test:** `ABundleKeepsItsEarlierResultsAndTheyAreNotJudgedAgain`, which fails if the cursor stays.

That left the same loss in the archive, which a sweep over the floor's and the present's places showed to be wider than the first test:

- A bundle that had left the store was in the part of a segment that the repair voids.
- One that was still stored, with the floor inside it and past the present, was stored again under the floor, where nobody reads.
- A stretch lost its windows before the floor in both ways. That is the usual case, as a leap of the time is one stretch, though its results hold no counts.

The cause was that a segment did not hold all the results of its own windows. Now it also holds the stretches and bundles that begin in it and end later.
Where a lineage ends, a reader cuts them, unless the store still had them when the next lineage began. That one rule serves restores and discards alike, and the repair did not change.

| option | why not |
|---|---|
| Read the voided segments past the lineage's end. | The bundle can be several segments later. Nobody claims, copies or backs up those, so a lost disk would bring the loss back. |
| Have the repair fetch the segments, and store the earlier windows again. | It would need a planner, and they would lie under the floor. |
| Split each bundle at the segment's end. | Planners end their segments at different windows, so a stream's id would mean different things at each. |
| Have the repair record its present, and cut what is stored after it. | A repair that is interrupted and run again has two presents. Either choice loses or doubles some windows. |

**Tests:** `SpannedTest` and `ABundleInALaterSegmentKeepsItsEarlierWindowsTwiceOver`. They fail both if nothing is cut and if everything is.

## Read, and found sound

- A stream's id that resumes inside a bundle, in memory, in the store and in the archive.
- The alerter's settled mark, and its search for removed queries, while a bundle is still to come.
- The janitor before a planner's first survey, and between a restore and the new lineage.
- A backup takes the store first and the archive after it, so no window falls between them.
- A switch's key cannot ask for segments.
