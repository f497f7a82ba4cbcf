// The results that a run's acknowledged changes call for, by the reference evaluator.
#pragma once

#include <set>

#include "reference/evaluator.h"
#include "sim/history.h"
#include "sim/workload.h"

namespace needlepoint::sim {

using Slot = std::pair<std::string, Window>;  // A query's name, and a result's window.

std::string Describe(const Slot& slot);

bool Installs(const allocate::Verdict& verdict);

// The versions that the acknowledgements promise, and their windows.
std::vector<reference::Assignment> Promised(const History& history);
const reference::Assignment& VersionOf(const query::Result& truth,
                                       const std::vector<reference::Assignment>& promised);

std::set<std::string> DrainedIn(const History& history, Window window);

// Without the switches that the drains leave out, nor those that are `absent`.
std::map<Slot, query::Result> TrueResults(const Workload& workload, const History& history,
                                          const std::vector<reference::Assignment>& assignments,
                                          const std::set<std::string>& absent = {});

}  // namespace needlepoint::sim
