// Follows an edit of the planner's settings. No I/O; slow enough to run off the role's thread.
#pragma once

#include "control/revision.h"

namespace needlepoint::control {

// Whether the switches refuse the plan, or it has another share of the budget than the settings.
bool NeedsRefit(const allocate::Allocation& plan, const Config& config);

// A plan in place of such a one, or else none. If the queries cannot keep their room in the
// switches, they are planned afresh, the late ones last, and those that fit in no form fail.
Revision Refit(allocate::Planner& planner, const Config& config, const Snapshot& base, Window from);

// Whether a query has failed because it no longer fitted.
bool HasUnfitQuery(const store::Catalog& catalog);

// Admits those queries again, as newcomers. Gives no plan if none fits.
Revision Readmit(allocate::Planner& planner, const Snapshot& base, Window from);

// The standing queries whose rates an earlier release rounded before the arithmetic on them.
std::vector<allocate::Change> RoundedTooSoon(const allocate::Allocation& plan, const Config& config,
                                             Window from);

// Gives each of them a new version.
Revision RoundAnew(allocate::Planner& planner, const Config& config, const Snapshot& base,
                   Window from);

}  // namespace needlepoint::control
