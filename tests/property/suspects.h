// Judges the suspects that can raise alerts.
#pragma once

#include <set>

#include "property/trial.h"
#include "query/result.h"

namespace needlepoint::property {

// `lags` are those of the windows that the query reads.
// Suspects must be true rows on the switches that reported. Where the trial knows the query's
// threshold, each must have passed it on all switches, and with ample limits none may be left out.
std::optional<std::string> FindFaultInSuspects(const Trial& trial, const query::Query& query,
                                               const std::set<int>& lags,
                                               const query::Result& result);

// The true answer, were the switches that reported the whole network.
query::Result AnswerOnReported(const Trial& trial, const query::Query& query,
                               const std::set<int>& lags, Window window);

}  // namespace needlepoint::property
