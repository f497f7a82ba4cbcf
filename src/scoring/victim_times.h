// Times each victim's alert, from the events that a client of a run on the wall clock has received.
#pragma once

#include "scoring/alert_score.h"

namespace needlepoint::scoring {

// Each line is the seconds since 1970 at which an event arrived, a space, and the event. Where a
// window has no truth, its result's rows stand in for it.
absl::StatusOr<std::vector<reference::VictimTimes>> TimeVictims(
    const reference::OwedResults& run, const std::vector<reference::Injection>& attacks,
    const std::vector<std::string>& event_lines);

}  // namespace needlepoint::scoring
