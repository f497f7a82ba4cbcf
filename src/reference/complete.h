// While a switch is down no result can be exact, but one can be complete: exact on the others.
#pragma once

#include <set>
#include <string>

#include "reference/owed_results.h"

namespace needlepoint::reference {

std::set<std::string> MissingSwitches(const query::Result& result);

// Whether it says that its only doubt is the switches that it names.
bool ClaimsToBeComplete(const query::Result& result);

// Evaluates each such result that has a truth again, without those switches, and compares. It
// passes over those that do not say what was left out: with a partial switch, or past windows.
absl::Status CheckCompleteResults(const Traffic& traffic, const EvaluationOptions& options,
                                  OwedResults& owed_results);

}  // namespace needlepoint::reference
