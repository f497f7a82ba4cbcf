# A switch that was taken out of `[sites]` stayed in its site

**Found by** the `t-operator` tester, a model. Results by site were exact, and counted the switch in its old site.

**Cause.** A file that gives a switch no site accepted any, because `node add --site` may have given it one.

**First fix.** A switch of the first plan can only have had its site from the file. That left out those that joined or moved later.

**Fix.** A member now says whether a request gave it its site (`site_by_request`). A switch whose file names that site tells the planners, which clear the mark.
Without the mark the file alone decides, so a switch can also return to a site that it had before; it used to stay out then. `Members::FindSeat` is the one rule, for switches and planners.

**Cost.** Plans have a new layout, so an upgrade rebuilds them. In an older store, a later switch counts as marked until it has once run with its site in its file.
So an edit that is made in the same restart as the upgrade is not seen.

**Tests.** `ClusterFileTest.ASwitchThatIsTakenOutOfItsSiteLosesItsSeat`, `MembershipTest.ASwitchFollowsItsFileIntoAndOutOfSites`, `ASiteFromARequestHoldsUntilTheFileHasNamedIt` and `AFileUndoesNoRequest`.
On real processes, a switch went into a site, out, in, and out again under a new name, and each time results were exact with the file's site.
