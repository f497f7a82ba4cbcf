// The part of a rewind that concerns alert events which have left the store.
#pragma once

#include "archive/inventory.h"
#include "planner/rewind.h"

namespace needlepoint::planner {

// Opens the alerts again that began before `present`, and whose `end` the segment has in one of
// those windows. It can be repeated.
absl::Status ReopenArchivedAlerts(const Dated::Run& run, const archive::Segment& segment,
                                  archive::Span windows, Window present);

}  // namespace needlepoint::planner
