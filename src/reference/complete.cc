#include "reference/complete.h"

#include <algorithm>

#include "query/windows.h"

namespace needlepoint::reference {
namespace {

Traffic WithoutSwitches(const std::set<std::string>& names, const Traffic& whole) {
  Traffic rest = whole;
  rest.open = [&](uint32_t index) -> absl::StatusOr<Lanes> {
    if (names.contains(whole.topology.switches[index].name)) return Lanes();
    return whole.open(index);
  };
  return rest;
}

}  // namespace

std::set<std::string> MissingSwitches(const query::Result& result) {
  std::set<std::string> names;
  for (const query::Affected& affected : result.affected)
    names.insert(affected.switches.begin(), affected.switches.end());
  return names;
}

bool ClaimsToBeComplete(const query::Result& result) {
  return result.suspects && result.suspects_complete &&
         std::ranges::all_of(result.affected, [](const query::Affected& entry) {
           return entry.reason == query::Reason::kSwitchMissing;
         });
}

absl::Status CheckCompleteResults(const Traffic& traffic, const EvaluationOptions& options,
                                  OwedResults& owed_results) {
  std::map<std::set<std::string>, std::vector<Assignment>> by_missing;
  for (const auto& [name, account] : owed_results.accounts()) {
    const query::Query& query = account.assignment.query;
    if (query::WindowsReached(query, traffic.window_length) >=
        query::PeriodOf(query, traffic.window_length).windows)
      continue;
    for (const auto& [window, entry] : account.entries) {
      if (entry.truth && entry.result && entry.result->partial.empty() &&
          ClaimsToBeComplete(*entry.result))
        by_missing[MissingSwitches(*entry.result)].push_back(
            account.assignment.Within({window, window}));
    }
  }
  for (const auto& [missing, assignments] : by_missing) {
    NP_RETURN_IF_ERROR(Evaluate(WithoutSwitches(missing, traffic), assignments, options,
                                [&](const query::Result& truth) {
                                  owed_results.AddTruthOnOthers(truth);
                                  return absl::OkStatus();
                                }));
  }
  return absl::OkStatus();
}

}  // namespace needlepoint::reference
