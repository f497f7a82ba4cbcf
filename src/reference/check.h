// Scores a run's results against the truth and the attacks that were injected.
#pragma once

#include <vector>

#include "reference/attack_rows.h"
#include "reference/outages.h"
#include "reference/owed_results.h"
#include "reference/report.h"

namespace needlepoint::reference {

// A switch is healthy outside its `outages`.
Report Score(const OwedResults& owed_results, const std::vector<Injection>& attacks,
             const std::vector<Outage>& outages = {});

}  // namespace needlepoint::reference
